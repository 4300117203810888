# Ad breaks in every track

## The problem
A stitcher puts an advertisement wherever a playlist has a mark. An independent test by a model wrote a small stitcher, and found three tracks that went wrong.

| track | what happened | cause |
|---|---|---|
| subtitles | After an advertisement at 14 s, hls.js showed them 14 s late. | It takes `MPEGTS:0,LOCAL:00:00:00.000` to mean that it need not wait for the video's clock. |
| subtitles | A cue that spanned the break showed over the advertisement. | Each segment repeated the cue with its whole length. |
| I-frames and thumbnails | The seek bar ran early by the advertisement's length. | Their playlists had no mark, and no entry began at the break. |

DASH also listed audio and text in the video's ticks, up to 20 ms from the times in their segments.

## What can change
Subtitles and the playlists of stills are cached for a year, so their fixes are recipe 10, and an import names the older titles that have breaks. New names for those playlists would have mended old titles too. But the subtitles need a new encode anyway, and nodes of the last release would have answered the new names with 404.

A viewer's own manifest is never cached, so I first mended DASH for every title. The upgrade tests then failed, since they hold an old title to the very text of its manifest. That promise is worth more than 20 ms, so DASH too changes only with recipe 10.

## Thumbnails
A sheet has six thumbnails, and a stitcher can insert only between sheets.

| option | why not |
|---|---|
| List the sheet that spans the break twice. | A player starts the second entry at the sheet's first tile. |
| Restart the sheets at each break, for all formats. | DASH's tiles have one duration, by which players find the tile for a time. |
| **Keep the even sheets for DASH and WebVTT, and give HLS further ones from the first break on.** | Kept. They are made only when asked for. |

I-frames follow the rule of segments: the nearest boundary moves onto the break.

## The I-frames' peak
Apple's authoring rule 1.27 wants `BANDWIDTH` within a tenth of the measured peak. wick declared a quarter of the rung's peak, which was only a bound. The import now makes eight I-frames and declares the largest, and any later one is made coarser until it fits.

| 32 s of `testsrc2` | measured, bit/s | declared | the old bound |
|---|---|---|---|
| as it is | 21,030 | 21,584 | 72,020 |
| with a second of grain that no sample met | 21,030 | 21,940 | 255,703 |

That adds 2 to 3.6 s to the 14 s of CPU time in which a 1080p clip is imported, in two runs on a busy machine. I first measured only the lowest rung and lite, which gave 360p another name in a ladder that also has 240p. To measure every rung added 7 s. So it is every rung up to 360p, and the lowest.

A scene that is harder than all eight samples has a coarser I-frame than before. A title of flat pictures still declares more than it uses, since the peak must hold any picture at the worst quantizer. An older title keeps the bound, because its I-frames are cached and may reach it.
