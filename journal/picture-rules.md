# What the import makes of an odd picture

The import fixes these choices for a title, so that every node makes the same bytes. It reads a file through if it is under 256 MiB or has no index, and else samples it.

| the source has | the title has |
|---|---|
| any size or pixel shape | The same shape, fitted into each rendition's 16:9 frame, which stands upright if the source does, and enlarged only if a side is under 16 pixels. Where two renditions come to one size, the higher has the finer quality. |
| a crop, a rotation or a mirror flag | Cropped and upright pictures. |
| stretches of different shapes | The commonest shape, with bars for the others. |
| a steady frame rate | That rate, divided evenly if it is above 60. |
| a variable frame rate | The rate of its quickest stretch. |
| interlaced pictures | A frame for each field, so 50 or 60 a second. The import looks at the motion, not only at the marks. |
| film that is marked as interlaced | A frame for each field if any picture that the import decodes has a comb, however small. |
| PIDs that change | One track for the streams of a kind that take turns in the file. |
| film that went through telecine | The film's own frames, at its own rate if all of it was checked (`cadence.md`). |
| HDR (PQ or HLG), BT.2020 or P3 | BT.709. Light up to half of reference white is kept, and the rest rolled off. |
| a clock that starts late or wraps, or an edit list | A clock from 0. |
| several programmes, stills or previews | The film, and the tracks of its programme. |

`steady-picture.md` says how each rendition's quality is set.

## What an encoder may do

| | |
|---|---|
| read | Only the source, through a pipe from its node. It can't write to files. This is no sandbox against a flaw in a decoder, so run nodes as a user of their own. |
| use | A core for each of its slots, and none while it is suspended. A start may use every core. Prewarm runs at nice 19. |
| take | 2 minutes for a segment, not counting suspensions, and 12 GB of memory. About 300 MB is usual at 1080p, and 650 MB for a start. |
| keep | Its decoder, for the viewer's next segment. Idle processes hold at most 512 MB a slot, or 2 GB on a small node, and at most half of `--encode-memory`. The kernel ends them with their node. |
