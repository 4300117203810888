# Less decoding, and fewer bits

The floor of a segment is a hot decode and x264. Only less work goes under it. A change could cost an ordinary rung 3% in bits, and its worst frame hardly anything. Scores are SSIM at the source's size, on clips of 1.5 to 4 s. Nobody watched them in motion.

## No loop filter where nothing refers to a picture
No error can spread from such a picture, so it is the same by any way in.

| source, and rung | bits | worst frame |
|---|---|---|
| eleven 1080p clips, at 1080p | −0.5 to +3.1%, and +19% with grain | at most −0.03 dB |
| the same at 480p | −1.0 to +1.0% | at most −0.01 dB |
| **4K HEVC, at 1080p and 480p** | +0.6 and +0.3% | −0.01 dB |

A 4K segment went from 9.6 CPU seconds to 8.0 at 360p, and from 14.4 to 12.6 at 1080p. Those runs came last on a machine that was emptying, so they may overstate it.

So it is on where the source has about three times the pixels of the largest rung, and of 1080p. It could also serve the low rungs of a 1080p source, for about 7% of their decode. But prewarm and imports make all rungs from one decode, and would then need two.

## x264 without 4×4 intra blocks
It cost up to 2.5% in bits. x264 took 6% less time on one clip and 10% more on another, which is noise. Not kept.

## Scrolling text
Credits that scroll by 3.5 lines at 1080p move by 14/9 of a line at 480p. No earlier picture that x264 kept was a whole number of lines away, so every picture paid for its edges again.

| 480p, at one quantizer | kbit/s | SSIM at that size, dB | CPU seconds |
|---|---|---|---|
| three references | 1,348 | 21.0 | 0.69 |
| five | 1,331 | 21.1 | 0.81 |
| finer subpixels | 1,245 | 21.8 | 0.83 |
| B-frames | 630 | 20.8 | 0.47 |
| **nine references** | 420 | 22.8 | 0.66 |

Flat titles now keep nine in the rungs where level 3.1 has room for them, which is up to 480p. The clip's 480p went from 1,452 kbit/s to 494, and its 360p from 803 to 334, and both gained 1 dB or more. A drawing lost 7% of its bits and gained 0.4 dB. Credits at the end of a filmed title do not gain, since a title has one tuning.

## A still camera: not mended
A fixed view of a street takes 2.1 times the bits of x264 `medium` at 480p. These are for 360p.

| | kbit/s | mean and worst, dB | jump at a keyframe, dB |
|---|---|---|---|
| **today** | 575 | 14.70, 14.04 | 1.2 |
| small partitions | 538 | 14.71, 14.05 | 1.2 |
| and a finer keyframe among coarser pictures | 496 | 14.79, 13.99 | 2.1 |
| and trellis | 448 | 14.72, 13.91 | 2.3 |

Most of the gain brings back [the pulse at each keyframe](steady-picture.md). Small partitions gained nothing on a hand-held clip, so they would need another trial in every import. The next thing to try is a keyframe that is finer only in the blocks that stay still.
