# A better measure, and one slow encode in place of three

## The problem
[The first design](prepared-quality.md) missed its goals. AV1 sent 0.59 of the quick bytes where 0.5 was wanted, single frames lost up to 3.9 points of VMAF, and a segment took two or three whole slow encodes. A form can't change once it is released, so this was the last chance.

## Method
The *tuning clips* are fourteen cuts of up to 4 s: two at 1080p, five at 720p and seven below. They come from Debian's and conda-forge's packages and from the samples of public repositories. All were compressed already, and nobody watched them. A throwaway harness ran the engine's own code on them, and scored every frame by VMAF 0.6.1 and FFmpeg's SSIM. Tables of single settings use twelve of the clips. They give the bytes at which the mean or the worst picture would just match the quick encode's, read off a slope of 0.27 (x264) or 0.35 (SVT-AV1) in the logarithm of the size for each decibel. CPU times are from a very busy machine, and wander by a tenth.

## The measure
The first design's encodes came out 0.6 (H.264) and 1.3 (AV1) points of VMAF *better* than the quick ones on average, which is wasted bits, and yet one frame lost 5.4. So the measure was at fault, and not its margins.

VMAF is nearly a straight line in its features over this range. So I fitted lines through cheap stand-ins for those. Cells are the standard deviation of the error in 28 encodes' change of VMAF, and the worst error. They are errors of the fit, on its own clips.

| features | the mean | the worst frame |
|---|---|---|
| PSNR and lost contrast, as before | 0.73, −1.6 | 1.66, −5.8 |
| and motion | 0.71, −1.8 | 1.43, −6.0 |
| edges and information at full size, and motion | 0.63, −2.0 | 1.26, −4.6 |
| the same at half the size | 0.34, −0.8 | 0.84, −3.9 |
| at three smaller sizes, each with its own weights | 0.21, −0.4 | 0.57, −1.6 |
| at four sizes, with 13 weights | 0.18, −0.4 | 0.65, −2.2 |
| VMAF's own six features | 0.03, −0.1 | 0.07, −0.2 |

I had expected fine detail to matter most. It is the coarse scales that do, so the good measure is also the cheap one. SSIM is the other goal, so it is now measured itself, on a subset of its windows, and was within 0.04 dB of FFmpeg's.

**I took the three sizes, and that fit did not carry over** (*Steer prepared tracks by SSIM and an estimate of VMAF, and try a strip first*). On thirteen new clips, AV1's worst frames lost up to 5.0 points, in low rungs that were poor already. The tuning clips had few such. So six of the new clips and four old ones, at 240p and 360p, joined the fit. These errors are of 48 encodes, each predicted by a fit that left its clip out.

| features | the mean | the worst frame |
|---|---|---|
| the three sizes, with the weights that they had | 0.61, −2.5 | 1.27, −5.4 |
| fitted again | 0.69, −2.6 | 1.26, −4.8 |
| with gradients off the codecs' grids too | 0.62, −2.6 | 1.18, −4.1 |
| with VMAF's own measure of information | 0.51, −2.3 | 1.24, −4.2 |
| with VMAF's own measure of lost detail | 0.17, −0.6 | 0.43, −1.3 |
| **with that measure written in integers, without its finest scale** | **0.27, −1.0** | **0.71, −1.6** |

So no weights could mend it. Putting in the real features one at a time showed which stand-in was at fault, and I should have done that first. The last row has three weights in place of nine. On those ten cases:

| | bytes | CPU, over the quick encoder's alone | VMAF: least | worst frame: mean, least |
|---|---|---|---|---|
| H.264, by gradients | 0.615 | 14 | −0.6 | +0.2, −2.7 |
| by lost detail | 0.627 | 15 | −0.2 | +0.7, −1.6 |
| AV1, by gradients | 0.444 | 41 | −1.8 | −1.0, −5.0 |
| by lost detail | 0.469 | 46 | −0.4 | +0.6, −1.2 |

The estimate errs most between unlike pictures. So a picture may use only 70% of what it seems to have over the quick encode's worst. That share was not varied.

## AV1's quantizers
SVT-AV1 makes a pyramid's base far finer than its top, which is best for the mean and bad for the worst picture. libavcodec can't override that, so the engine calls the library itself.

| | bytes for the mean | for the worst picture too |
|---|---|---|
| its own quantizers, in groups of 32 | 0.465 | 0.60 |
| in groups of 16 | 0.462 | 0.60 |
| with no lookahead model (`aq-mode=0`) | 0.487 | 0.56 |
| given quantizers, with the base at 50% of the CRF | 0.466 | 0.55 |
| the same with no lookahead model | 0.479 | 0.57 |
| the base at 70% | 0.462 | 0.50 |
| at 60%, in groups of 8 | 0.461 | 0.54 |

The base is now at 62%. A flat pyramid costs nothing on the mean, which I had not expected. With its own quantizers, the worst picture was in the last, unfinished group in seven clips of twelve. So the last picture is repeated to finish the group, and the repeats are left out. That was not measured apart from the refinement of single pictures.

| other settings, against preset 8 | bytes for the mean | CPU |
|---|---|---|
| preset 9 | 1.09 | 0.62 |
| preset 10 | 1.16 | 0.46 |
| no restoration filter | 1.03 | 1.0 |
| no CDEF | 1.01 | 1.0 |
| `tune=0` | 1.04 | 1.1 |
| coarser chroma | 0.99 | 0.9 |

Preset 9 would make a lost segment back sooner, but AV1 misses its goal for bytes as it is. It loses to x264 on one clip, a bird that moves fast and is blurred, in every setting. I did not find out why.

## Fewer encodes
An encode's cost is nearly all in the encoder, so only fewer or smaller ones help. A guess from the quick encode errs by 0.4 to 0.6 dB, which is a sixth of the bytes. Cells are how far a trial was from the real encode's mean, as a bias and a standard deviation in decibels.

| trial | x264 | its cost | SVT-AV1 | its cost |
|---|---|---|---|---|
| the whole, in a quick preset | 0.91 ± 0.24 | 0.36 | 0.52 ± 0.28 | 0.46 |
| **the middle quarter of the rows, in the real settings** | 0.21 ± 0.15 | 0.23 | 0.15 ± 0.38 | 0.28 |
| two strips of an eighth | 0.53 ± 0.31 | 0.21 | | |

SVT-AV1's cells are with its own quantizers. The strip also shows which pictures will fall short. It is tried again if it calls for a long step, and the whole is still measured, and made again if it fails or wastes over 0.4 dB.

| x264, against the first design's settings | bytes for the mean | CPU |
|---|---|---|
| **`me=dia`** | 1.00 | 0.93 |
| two references | 1.01 | 0.90 |
| `subme=7:trellis=1` | 1.03 | 0.87 |
| `subme=6` | 1.07 | 0.75 |
| fewer partitions | 1.02 | 0.93 |
| `qcomp=0.6`, and 0.8 | 0.98 and 1.05; for the worst picture, 1.04 and 1.01 | 1.0 |

## Together, on the tuning clips
The tables from *AV1's quantizers* to here were steered by the gradients.

| | bytes | whole slow encodes | CPU, over the quick encoder's alone | VMAF: mean, least | worst frame: mean, least |
|---|---|---|---|---|---|
| H.264, first design | 0.653 | 2.4 | 18 | +0.6, 0.0 | +0.2, −2.0 |
| the second | 0.635 | 1.5 | 12.5 | +0.3, −0.1 | +0.3, −0.8 |
| AV1, first design | 0.604 | 2.2 | 31 | +1.3, 0.0 | +0.5, −5.4 |
| the second | 0.496 | 1.3 | 28 | +0.4, −0.5 | +0.2, −1.3 |

The guesses were then fitted again, a picture's tolerance rose from 0.2 to 0.3 dB, and the ceilings fell. To take a strip's bias for AV1 as 0.18 dB in place of 0.10 made one clip's worst frame lose 2.5 points, so that was undone.

On a quiet machine, four clips at every size from 360p up were made three times by each design in turn. Two of them are tuning clips, so the run counts only for its times, which include the decode of a lossless master.

| CPU, over the quick segment's | first design | the second |
|---|---|---|
| H.264 | 10.5, 10.5, 9.1 | 8.1, 7.9, 8.1 |
| AV1 | 16.1, 16.8, 13.2 | 14.8, 14.9, 14.5 |

The first design's lowest figures are from a run in which the host was busy, which slowed the quick encodes too. AV1 gains little, since a strip costs it a third of an encode, and its first guess is often far off. One encode at preset 8 is about eight quick segments, so no search can bring it much lower.

## Ceilings
A prepared rung now declares 85% of the quick one's peak, and keeps to that. An import fits the peak to the title, so this binds only on a title's hardest segments, and only if they gain under 15% from a slow encode. Those then lose up to a step of the quantizer. The bird at 720p in AV1 went from 0.98 of the quick bytes and −0.3 dB of SSIM to 0.78 and −0.9 dB. In a clip of one segment, every segment is the hardest, so [the figures](../docs/design/performance.md#bits) show this at its worst.

Ceilings of 0.7 and 0.5 would meet the goals for bytes by definition. They would also have held back five of the fourteen tuning clips in AV1, so I did not try them.

## On other clips
Before the measure of lost detail, fifteen cases at 720p and 1080p sent 0.70 (H.264) and 0.57 (AV1) of the quick bytes, and 39 smaller ones 0.66 and 0.48. [The final figures](../docs/design/performance.md#bits) are from the seven of those clips that joined no fit, and five more. The first design was not run on them, and the quiet machine's times are from before the last measure too.

## What is left
- A segment that its ceiling holds back keeps the refinements that it had, so its worst picture can fall well below its mean. It also takes three whole encodes.
- A step of CRF is taken to cost the same in every scene. In one still clip it cost twice that, and three attempts swung around the target and wasted 0.9 dB. The slope between the attempts would mend it.
- Masters of 1080p gained least. All that could be found were compressed at 1 to 20 Mbit/s, and no camera's or studio's master was tried.
- SVT-AV1 4.2 is three times as quick. It can be a further form, once Debian has it.
