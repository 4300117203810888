# Finding every cue

Recipe 2 looked for a segment's cues within a few seconds of its pictures. But ffmpeg writes a cue that follows a long pause far from them. Of 1,055 cues in a 90-minute MKV with a full and a forced track, 33 were in no segment at all. A sidecar was parsed whole for each segment, so one of 14 MiB kept the cluster's slots busy.

All figures are from single runs on a shared machine with a load of about 100 on 32 cores. The film was a test pattern of 640×360 and 1.4 GB, on a local disk.

## Where a cue lies
Every node stores every recipe, so the cues themselves can't go in it, and nor can a list of them.

| option | why not, or why |
|---|---|
| Search further. | No distance is enough, and each second of it is read for every segment. |
| Trust Matroska's index. | It may leave cues out, as with `mkvmerge --cues none`, and libavformat does not say how long they show. |
| Read the track once in each encoder. | That reads the whole film while a viewer waits. |
| Read it at import, and record bounded *runs*: when some cues show, and between which keyframes they lie. | Always right, but runs grow coarse as tracks share the bound. |
| The same, but only for the cues that the index does not lead to. | Chosen. It is the row above where there is no index. |

| file | cues found | bytes of runs | a segment of the full / forced track | import |
|---|---|---|---|---|
| by ffmpeg, recipe 2 | 1,022 | | 17 / 23 ms | 8.9 s |
| by ffmpeg, index and runs | 1,055 | 56 | 17 / 8 ms | 15.8 s |
| by mkvmerge, recipe 2 | 1,055 | | 19 / 20 ms | 12.3 s |
| by mkvmerge, index and runs | 1,055 | 55 | 15 / 6 ms | 13.7 s |
| with no index, runs alone | 1,055 | 3,621 | 17 / 8 ms | 19.1 s |

Runs alone were no slower with two tracks, so the index is there for the recipe's size, and for files with dozens of tracks. The price is that an import reads the whole file. MP4's own index is complete, so it is spared.

A run says which packets a cue *needs*, which may be more than its own. That one rule also serves a cue that ends with the next packet, karaoke whose syllables make a line, and CEA-608, whose screen depends on earlier commands.

## Large sidecars
Runs of bytes would have served here too, but not for titles of recipe 2, nor for a file that is saved again with other line ends. A cache in each encoder would be filled once in each of many processes. So an encoder parses the file once and the node keeps the cues. The parse counts as a wait for the source, so it holds no slot and does not raise the learnt price of other titles' subtitles.

Twelve viewers read a 14 MiB SRT on 3 nodes of 2 slots, while 30 other titles were started.

| | starts refused | the slowest start | a segment of subtitles: median, worst |
|---|---|---|---|
| 5efda83 | 18 | 9.0 s | 3.5 s, 9.7 s |
| now, a title that 5efda83 imported | 0 | 0.7 s | 3 ms, 2.7 s |
| now, a new title | 0 | 0.3 s | 3 ms, 2.3 s |

Twelve imports at once, each with 64 sidecars of 15 MiB, then took a node to 368 MB and an encoder to 356 MB at most. The text that a node holds is capped: 32 MiB for the one probe whose turn it is, and 4 MiB for each other that it runs. `TestImportsWithLargeSidecarsHoldThemOneAtATime` holds it to that. What an encoder makes of that text has only the encoder's own limit, but it is bounded by the text. Six files of 4 MiB, written to have as many cues as their formats allow, took an encoder to between 141 and 380 MB.

## Which parsers
I expected to replace wick's parsers with FFmpeg's. It turns everything into ASS, and loses text on the way.

| library | input | what it gave |
|---|---|---|
| FFmpeg 5.1, SRT | `It&#39;s <John>` | the entity as typed, and no name |
| | a cue from −1 s to 0.5 s | a cue from 1 s to 3 s |
| | `00:00:05,5->00:00:06` | the times, as the text of another cue |
| FFmpeg 5.1, WebVTT | ruby, `&eacute;`, `line:0` | run together, as typed, dropped |
| FFmpeg 5.1, SAMI | two languages | both in one cue |
| go-astisub 0.45, TTML | a span in a span, a div in a div, `dur` | text lost, a cue lost, a panic |

So FFmpeg reads CEA-608, SCC, MicroDVD and SubViewer. wick reads the rest, on `encoding/xml` and `x/net/html` where they are markup.

## What I had wrong
- I first kept WebVTT's own tags for ruby. hls.js and dash.js showed them rightly, but Shaka ran the reading into its word, as ffmpeg does. Brackets are right in all four.
- Captions in MPEG-PS came out scrambled, since it gives no time for a picture that others refer to.
- I took MP4's times on trust. In a trimmed file, libavformat moved the cut to the end of a cue, and every later cue came 5 s early.
- Shaka reads an escaped `<` as a tag when it draws with the browser's own captions. [No spelling avoids that](bugs/subtitles/shaka-drops-a-less-than-sign.md).
