# A steady picture, with no rate control

## The problem
Recipe 2 (5efda83) spent its bits as a lookahead would: a fine keyframe, and ever coarser pictures towards a part's end. Its means looked good. Frame by frame, VMAF leapt by 2 to 42 points at every keyframe of natural video, and in the frames themselves grain smeared into blocks and came back. Its one quantizer also followed the hardest sample, so four hard seconds coarsened a whole title.

x264's own rate control is still ruled out, since its bytes depend on its threads (`real-video-bytes.md`).

**Method.** Clips are 4 or 8 s at 24 frames a second. The natural ones come from Debian's packages and public repositories, and most were scaled up to 1080p. Grain, drawings and text were generated. "Bits" are those over x264 `medium` in 4 s segments at the same mean score, by VMAF / SSIM. The machine was shared and overloaded, so CPU times are rough. Nobody watched the clips in motion. The losers below were settings of a throwaway harness around x264, and have no commit unless one is named.

## The quantizer
The phone clip at 480p:

| | jump in VMAF | bits |
|---|---|---|
| recipe 2 | 8.4 | 1.09 / 1.27 |
| flat at 26, keyframe −2 | 3.1 | 1.04 / 1.36 |
| flat at 25, with a dead zone of 32 | 4.0 | 1.19 / 1.40 |
| **flat at 27, keyframe −3, dead zone 13** | 2.0 | 0.88 / 1.30 |
| the same, keyframe −5 | 4.1 | 0.90 / 1.31 |
| every fourth picture finer by 2 | 3.3 | 0.88 / 1.23 |
| flat at 26, with trellis | 3.3 | 0.93 / 1.35, for a fifth more CPU |

What jump a flat quantizer leaves comes from x264's dead zone, which lets detail fade between keyframes. Narrowing it was free. A still camera is the price: there a fine keyframe really pays, and SSIM now wants a fifth more bits than before. A keyframe at −6 won most of that back, and three quarters of the jump with it. Finer fourth pictures were left out because they would make grain flicker.

## Drawings and text
Most of their blocks are skipped, so a harder look at the rest is cheap. A few things paid, each on other clips:

| 1080p, by SSIM | text that scrolls 4 lines a frame | 6.5 lines | a drawing |
|---|---|---|---|
| recipe 2 | 2.15 | 5.77 | 2.02 |
| one keyframe a segment | 1.50 | | 2.24 |
| and small partitions, with trellis | 1.52 | 4.80 | 1.85 |
| **and three references** | 1.51 | 2.31 | 1.66 |
| or two, and **finer subpixels** | 1.16 | 2.25 | 1.64 |

Finer subpixels for all such titles (0d212df) took a drawing to 1.26 of recipe 2's CPU time, against 1.05 without. So I dropped them. Then a clip of credits that I had held back lost 15 dB within each segment, because x264 skipped blocks that still held traces of letters. The import now tries both, and takes finer subpixels where they save 15% of the bytes after the keyframe.

I first saw no gain from more references, because I tried them on text that moved by whole lines. Text that moves by half a line is whole again two pictures on. A third reference came from a clip that I had held back: 3 lines at 1080p are 1⅓ at 480p. Text that moves by ninths of a line still takes 2 to 3 times the bits. Only B-frames helped there.

The look of a picture does not tell whether this is worth its time: FFmpeg's `testsrc2` looks flat, and gained little. So the import encodes a part each way. A segment becomes one part only if its keyframe is a quarter of its bytes.

## Hard scenes
| option | |
|---|---|
| Encode again, coarser | Recipe 2's way. It stays as the last resort. |
| **The import lists them** | Each hard part leads it to those beside it and to the next heaviest in the source. After ten, it goes by the source's bytes. Only the hard frames are coarsened. |
| **Steer by the sizes so far** | For what the import missed. It must use sizes that are 8 frames old, or its bytes would depend on x264's threads. So it has about a factor of three in hand. |
| Predict each frame's size from its pixels | Not built. It would need a motion search of its own. |

## Grain
VMAF at the source's size, for 720p and 1080p, with 1080p's Mbit/s:

| | a bird, dark | an apple | a cartoon, with noise in its colour |
|---|---|---|---|
| recipe 2 | 56.4, 48.3 at 1.5 | 60.8, 51.5 at 2.7 | |
| 1080p gets nearly as many bits a pixel (0a24137) | 57.4, 61.7 at 6.3 | 65.3, 64.5 at 5.4 | |
| it gets as many | the same | 65.3, 71.1 at 10.7 | 66.5, 65.9 at 13.3 |
| **it passes through 720p's size** (0d212df) | 57.4, 62.0 at 5.2 | 65.3, 71.0 at 5.2 | 66.5, 68.4 at 4.5 |

Near the grain's own strength, one step of the quantizer changes the size threefold, and recipe 2 stepped over the edge. I took that for the whole fault. But bits at full size go on the grain, while 720p is rid of it for nothing. Serving 1280×720 as the top rung scored a little better still, for less CPU. It lost because the title would then have no 1080p.

## Fields
The old judge summed over whole pictures, at ten points. It missed a ticker, a short insert, and a slow gradient. A block whose lines fit the other field eight times worse than their own is now proof enough, down to two levels of brightness. That found no comb in six films that were coded as fields. The old judge also took text that scrolls by two lines for interlaced, so overruling a file's marks now needs a comb too.

## PIDs
Giving the new PID the old one's name was the first plan. But libavformat holds a stream's last packets until the file ends, and after a seek it may meet a PID before its table. Reading each leg as a file of its own cures both. A PID that changes from sound to video would need wick to read the tables itself, so that is refused.
