# Stills are not saved

## The problem
Players show pictures while a viewer scrubs, and Roku and Apple demand them. A cold two-hour film must show one within a second, and no viewer may wait for it.

## Options
1. **Tracks of their own, through the queue.** Each still would be saved, so its bytes are fixed by a record. But a film would gain 3,600 I-frames and their records, as many as two rungs. Scrubbing looks like a burst of starts to admission. Titles that are imported already would need a new revision.
2. **Made at the import.** It reads every packet but decodes few. 720 keyframes at about 30 ms add 20 s to each film, and a poster at any time is still missing.
3. **Made by the node that is asked, and kept in memory.** It needs no message, record or disk, and works for old titles.

Only the third was built. Its bytes rest on the encoder's build, as a segment's do when it is made again, but no record would catch a faulty machine. Go's JPEG encoder is not part of that build, so a hash of its output is in each JPEG's name. For that reason only uncacheable playlists name stills, which also leaves every cached playlist as it was.

Stills have their own encoder processes. One that has been given the lowest priority can't get its own back, and would be lost to starts.

## Figures
One run on four cores of a busy machine, with local sources and nothing saved. A sheet has six thumbnails.

| source | a sheet | an I-frame | an exact poster |
|---|---|---|---|
| two hours of 1080p at 1.5 Mbit/s (a looped clip), 12 random sheets | 0.18 to 0.21 s; the first 0.49 s | 0.03 s | 0.2 to 0.3 s |
| 1080p at 8 Mbit/s, keyframes 2 s apart | 0.36 to 0.40 s | 0.05 s | 0.3 to 0.4 s |
| the same, 10 s apart | 0.31 to 0.33 s | 0.05 s | 0.5 to 1.3 s |
| 2160p at 25 Mbit/s, 10 s apart | **1.2 to 1.5 s** | 0.2 s | **3.4 to 6.2 s** |

So 4K misses the second. A sheet's thumbnails are decoded one after another, and the reel decodes at least one picture past each keyframe. Those are the next things to try. One decoding thread in place of two was no clear gain: 1.6 to 2.5 s against 1.3 to 1.7 s at 4K, and 0.34 to 0.43 s against 0.43 to 0.48 s at 1080p. Sources over HTTP, and the delay to viewers on a busy node, were not measured.
