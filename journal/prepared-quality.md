# As good as the quick rung, with no import

## The problem
A prepared track should look as good as the quick rung that it follows, with far fewer bits. Titles of earlier releases must gain it with no new import, so nothing about it can be measured beforehand. Its bytes must follow from the stored recipe and the source alone.

I expected a fixed table from the recipe's quantizer to a CRF to do. It does not. At equal VMAF, a quick encode at quantizer 27 matched x264's CRF 21 on one clip and 28 on another, and SVT-AV1's 27 on one and 47 on another. Both encoders refine the pictures that others refer to, which helps a still scene greatly and a shaky one hardly at all.

This entry is the first design, which steered by PSNR and lost contrast. [The second](prepared-search.md) replaced its measure, its search, AV1's quantizers and the ceilings.

## Method
The *tuning clips* are twelve cuts of 4 s, from 240p to 480p: a bird, the same with grain, a phone's clip, four still cameras, and five cuts of animated films. They come from Debian's and conda-forge's packages and from public repositories of samples. All were compressed already. A throwaway harness scored them by VMAF 0.6.1 on every third frame, and by SSIM on every frame. Ratios are geometric means, read off curves of two or three points, so only rows of one table compare. Times are from a busy machine. Nobody watched the clips.

## Which measure to steer by
So each segment is encoded quickly first, and then slowly until it scores as well. The score must be cheap, and exact on any processor, which VMAF is not. Each row steers by one measure, with the margin that makes the mean VMAF equal. Cells are the standard deviation of the clips' change in VMAF, and the worst clip's.

| steered by | x264 | SVT-AV1 |
|---|---|---|
| nothing: one CRF for all | 2.0, −5.3 | 2.5, −6.9 |
| SSIM | 1.2, −3.7 | 3.6, −10.7 |
| PSNR | 0.8, −2.4 | 1.9, −5.9 |
| the share of contrast that is lost, in blocks of 4×4 | 1.0, −1.1 | 1.6, −3.0 |
| **the mean of those last two, in decibels** | **0.3, −0.7** | **1.1, −1.9** |

For AV1, SSIM is worse than no steering: the encoder smooths texture away, and SSIM hardly minds. That mean alone let one clip lose 1 dB of SSIM, so PSNR must hold too. With it, the worst clip lost 0.3 dB, for 3% more bits.

## The first guess
Each attempt costs a whole slow encode. The quick encode's keyframes, over its other pictures, tell how still a scene is. A straight line in the logarithm of that ratio cut the guess's standard deviation from 2.1 steps of CRF to 0.8 for x264, and from 7.4 to 3.0 for SVT-AV1.

## Worst pictures
I had not expected the worst picture to decide nearly every segment. A slow encode's last pictures, and some of its B-frames, lie 1 to 2 dB below its mean. The first design raised the whole segment's quality until they passed (*Encode prepared tracks as slow H.264 and as AV1*). On nine further clips at 240p, which then became tuning clips too:

| | bytes | VMAF | its worst frame | CPU, over the quick encode's |
|---|---|---|---|---|
| x264, with one CRF for the segment | 0.76 | +1.0 | +0.4 | about 9 |
| **and finer quantizers for the few pictures that fall short** | **0.69** | +0.5 | +0.2 | about 13 |
| SVT-AV1, with one CRF | 0.61 | +1.0 | +0.5 | about 24 |
| **with 0.1 dB more slack for its worst picture** | **0.59** | +1.0 | +0.4 | the same |

x264's zones don't act on B-frames, so the pictures get offsets for each block instead. That takes three attempts on average, where one CRF took about two. **SVT-AV1 has no such remedy through libavcodec,** so AV1 still comes out better than it need be. That is why it sends more than its bits at equal quality. Calling the library directly, with a quantizer for each picture, was not tried.

## x264's settings
Bits for the quick encode's scores, with `tune psnr` in all rows.

| | VMAF | SSIM | worst VMAF | worst SSIM | CPU |
|---|---|---|---|---|---|
| `medium` | 0.61 | 0.60 | 0.73 | 0.65 | 1 |
| a weaker tree: `qcomp=0.7` | 0.62 | 0.61 | 0.68 | 0.65 | 1.0 |
| and five B-frames, `trellis=2`, `direct=auto` | 0.59 | 0.58 | 0.65 | 0.63 | 1.2 |
| **and `subme=8`** (here with a lookahead of 60) | 0.58 | 0.57 | 0.64 | 0.63 | 1.3 |
| or `b-adapt=2` and weaker deblocking | 0.60 | 0.57 | 0.65 | 0.61 | 1.5 |
| or psychovisual trellis | 0.57 | 0.57 | 0.64 | 0.62 | 1.5 |
| `faster`, with the tree, B-frames and trellis | 0.66 | 0.65 | 0.72 | 0.70 | 0.9 |
| `slow`, with five B-frames | 0.56 | 0.55 | 0.66 | 0.61 | 1.4 |

`qcomp=0.8` cost 4% more bits and did no more for worst frames. Finer chroma traded 2% of VMAF's bits for 2% of SSIM's. `pbratio` does nothing beside the tree. `slow` needs five references, which level 4 does not hold at 1080p.

## Ceilings
The first limit was the quick segment's own size. That was wrong for nearly blank pictures, where AV1's headers alone are larger: the last resort then dropped pictures from a test's numbered frames. The limit became the rung's declared peak. A lower share of it would only spoil the scenes that gain least. The bytes fall without one, even for a rung at its ceiling, since the target is the quick encode as it really came out.

The quick encoder keeps to a very low cap by quantizers past 51, which drop all detail. A CRF can't, and one keyframe of noise at CRF 51 was twice a test's limit. So the last resort averages ever larger squares of the pictures.

## The price
A prepared segment costs a quick one, and about three slow encodes of H.264 or two of AV1, each with a decode and a score. `pool/forms.go` counts that by pixels and bits, from the encoders' times beside the quick one's. On a machine whose cores were all taken, `bench/bits` measured about twice that price. A cheaper preset for the first attempt might save a third, and was not tried.

On nine cuts that played no part in any of this, in 26 cases of which four were above 480p, it sent 0.68 of the quick bytes in H.264 and 0.59 in AV1. Worst frames lost up to 3.0 and 3.9 points of VMAF, and a segment took 8.5 and 17 times the quick one's CPU.
