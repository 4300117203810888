# A quicker x264 for the large rungs: built, and withdrawn

## The problem
x264 is a third of a watched segment's CPU, and half at 1080p. Its profile is flat, so only its settings can help. A change could cost the worst frame 1 VMAF point, and add 3% to the bits.

## Options
A throwaway harness encoded 4 s of eight clips: a phone's, a bird, a hand-held view, water, leaves, a still camera, a cartoon and grain. Most were at 720p, and each was scored at its own size. Cells are mean changes from recipe 5. The machine was busy, so CPU wanders by about 5 points. Nobody watched the clips.

| | x264's CPU | bits | SSIM, dB | worst VMAF |
|---|---|---|---|---|
| for scale: one step finer | +6% | +12% | +0.29 | |
| no 4×4 intra blocks | −3 to −7% | 0 | 0 | |
| **and `subme=1`** | −13% | 0 | −0.11 | 0.0 |
| and a dead zone of 12 | −18% | +1.7%, and +3.7% at most | −0.07 | +0.2 |
| `subme=1`, and no 8×8 intra blocks either | −15% | +1.9% | −0.18 | |
| and every fourth picture finer, with `subme=2` | −15% | 0 | −0.06 | −1.1, and −4.6 with grain |
| `subme=0` | −22% | +20% | −0.29 | |
| CAVLC | −7% | +21% | 0 | |
| no loop filter | −6% | +7% | −0.89 | |
| one B-frame | +7% | −2% | +0.14 | |
| one B-frame, no 4×4 blocks, and `subme=1` | −11% | 0 | +0.03 | |

Finer fourth pictures looked free by SSIM, and only VMAF showed their cost. One B-frame would win back the lost SSIM. But every rung would then need [the source rung's unusual decode times](source-as-a-rung.md#b-frames-without-a-delay), which no television has been tried with. I expected B-frames to be quicker, since nothing refers to them, and they were not.

## The choice, on other clips
These are five of the capacity benchmark's kinds of master and a dark scene, which played no part in the choice. They were made from the same phone and bird, though.

| eight encodes at 720p and 1080p | mean | worst |
|---|---|---|
| x264's CPU | −18% | −1% |
| bits | −4.6% | +2.0% |
| the worst frame's VMAF, of every fifth | −0.1 | −0.4 |
| mean SSIM, dB | −0.15 | −0.29 |

**SSIM is lower on every clip,** though VMAF is not. A whole segment's CPU fell by 9% at 1080p and 5% at 720p. Smaller rungs, drawings and text keep their old settings.

Heavy grain takes up to 23% fewer bits at the same quantizer. So a title at its rung's limit may now get a finer one. One such clip went from 3.4 to 4.3 Mbit/s.

## Why it was withdrawn
Speed must not cost picture quality, and these settings broke both limits. Since commit dc783d95, imports no longer choose them. Titles that have them keep their bytes. Dropping only the 4×4 blocks would keep 1 to 2% of the CPU, which is not worth a new recipe.

I then compared the first segment of 16 clips, in four rungs, with release 0.4's. Four clips were new, though cut from the same footage.

| change from 0.4 | bits | mean SSIM, dB | worst frame, dB |
|---|---|---|---|
| 14 clips | −1.5 to +1.4% | −0.04 at worst | −0.02 at worst |
| two clips of the bird | −1 to **+4.7%** | −0.04 to +0.11 | **−0.48** to +0.64 |

I had expected no difference. But imports now [prefer samples near a keyframe](import-cpu.md), which changes a rung's budget, and so which scenes are made coarser. With 0.4's choice of samples, 15 of those clips had 0.4's very bytes at 1080p, and bits within 1% below it. The worst frame of one 720p rung still lost 0.4 dB. An import took about 0.3 core-seconds more.

## A still camera: still not mended
I thought that its bits went on coding the background again. So I had x264 skip each block that had hardly changed since it was last coded. That saved 2.5% at 480p and 5% at 1080p, and cost 0.09 and 0.18 dB, which is no better than a coarser quantizer. `subme=6` with small partitions saved 9% and gained 0.1 dB, for 2.7 times x264's CPU. Neither was kept.

`TestAStillCameraTakesFewBits` shows the problem on a generated scene, which takes 3.6 times the bits of x264 medium.
