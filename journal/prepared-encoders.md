# Encoders for prepared ladders

## The problem
A prepared track has its quick rung's name, and no import records who makes it. Yet any node must make the same bytes of it, years later, and a node with no encoder must write its init segment. [Its quality](prepared-quality.md) has its own entry, with the clips and the method.

## One build for each form
| option | verdict |
|---|---|
| Add the new self-tests to the running hash that names a build | It would rename no old build, but a node that lacks AV1 could then import nothing. And old titles name old builds. |
| Record a second build in the ledger when a title is first prepared | Any library would do, but it is one more decision to merge, back up and recover. |
| **Pin each form's test hash in the code** | A node offers `BUILD+av1` only if it makes those very bytes. Other versions of a library prepare nothing, and the release's encoder always does. |

The two tests take about 0.3 s of CPU, with the start of their process. So a process runs one only when it is asked to, and no viewer's process ever is. Each is a job of its own, so a crash in SVT-AV1 does not cost a node its H.264.

The parameter sets and AV1's sequence header are written in Go, and each encode is checked against them. SVT-AV1's own call for its header gave other flags than its stream had, so it would not have served anyway.

## Which SVT-AV1
Bits for the quick encode's scores, on the tuning clips.

| | VMAF | SSIM | worst VMAF | worst SSIM | CPU |
|---|---|---|---|---|---|
| 4.2 from conda-forge, preset 8 | 0.47 | 0.27 | 0.59 | 0.41 | 0.35 |
| 1.4.1 from Debian, preset 8 | 0.41 | 0.22 | 0.64 | 0.28 | 1 |
| with no temporal filter | 0.46 | 0.24 | 0.55 | 0.31 | 1 |
| and preset 9 | 0.53 | 0.27 | 0.70 | 0.35 | 0.5 |
| or preset 7 | 0.45 | 0.23 | 0.54 | 0.28 | 1.4 |
| or a pyramid of four layers | 0.48 | 0.28 | 0.55 | 0.35 | 1 |
| **or upper layers finer by 4 to 20 of `qindex`** | 0.45 | 0.25 | 0.53 | 0.31 | 0.9 |
| finer by 4 to 48 | 0.49 | 0.28 | 0.68 | 0.39 | 0.9 |

Quantizer matrices changed nothing. At preset 10, the worst frame of three clips in seven lost 5 to 21 points of VMAF, even at a fine CRF.

**4.2 is about three times as quick, and I chose 1.4.1 all the same.** It needs no more bits. Debian 12's libavcodec already links it, so a build from a checkout needs nothing new, and a libavcodec without it just lacks the form. The release compiles it from a pinned source package, like every other library. conda-forge has 4.2 only as a shared library, which a static release can't use. A later version can be a later form.

Other options, from an earlier survey on eight clips at 1080p:

| | bits by VMAF | CPU, over the quick x264's | |
|---|---|---|---|
| x264 `medium` as it comes | 1.05 | 7 | Its adaptive quantizer and psychovisual tuning lower VMAF. |
| the same with `tune psnr` | 0.70 | 5 | |
| x265 `superfast` to `medium` | 0.61 to 0.64 | 6 to 14 | It adds little beside AV1, and has patent pools. |
| SVT-AV1 4.2, presets 6 and 9 | 0.44 and 0.61 | 7 and 2 | With a cap on its bitrate, it gave five outputs in five runs. |

## The same bytes
x264 always has two threads, since rate control makes its bytes depend on their number. In one slot they [take turns](encoder-threads.md). Each row gave one output in each form, and all but the last came before x264 refined single pictures.

| clip | encodes | what differed |
|---|---|---|
| a film at 240p | 8 | 1, 2, 3 and 8 slots; plain C, SSE4.1 and AVX2; rubbish in fresh memory; the release's static build |
| a flower at 480p | 6 | 1 to 4 slots, SSE4.1, rubbish in memory, the static build |
| a screen at 720p | 3 | 1, 2 and 4 slots, rubbish in memory |
| a workshop at 1080p | 4 | 1 to 4 slots, rubbish in memory |
| a street at 144p | 3 | plain C, and the release's build for arm64 under qemu |
| the flower at 240p | 6 | 1, 2 and 8 slots, plain C, rubbish in memory, the static build |

The tests repeat that on a small clip, with suspensions and with two rungs from one decode. Debian builds SVT-AV1 without AVX-512, and so does the release.

## SVT-AV1's habits
- libavcodec can't give it a quantizer for each picture, so [the engine now calls it directly](prepared-search.md#av1s-quantizers), and a build from a checkout needs its header after all.
- Its encoders share tables that each one rewrites and frees, so a process opens one at a time.
- As root it gives its threads real-time priority. The sandbox refuses that call.
- It takes no side under 64 pixels, so a smaller rung's pixels are repeated.
- Its pointers to functions overflowed the table of addresses in the static link for arm64, until they were hidden.

## The timeline of B-frames
| option | verdict |
|---|---|
| Decode each picture as late as can be, as a copied rung does | It is right everywhere that was tried, but some samples last one tick, which televisions may not expect. |
| Negative offsets | Browsers are right, and ffmpeg shows each picture two frames late. |
| **A delay of two pictures, and an edit list that takes it away** | Every sample lasts as long as its picture. Each picture is at its time in ffmpeg, hls.js, Shaka and dash.js. |

I thought that was the end of it, but at 8 frames a second hls.js loaded a segment twice. It reads no edit list, so it takes each segment to lie two pictures later than its browser puts it, and it tolerates only about a fifth of a second. So a rung of under 20 frames a second has no delay. It is decoded as late as can be, but no sample lasts under a third of a picture.

A device that ignores edit lists shows the faster rungs two frames late. No television or Apple device was tried.

## Encrypting AV1
Only tiles are encrypted, and they follow a header with no length, so package `av1` reads all of each frame's header. It refuses features that wick's encoder does not use, and the engine runs it on each new segment, so that a surprise fails an encode and not a viewer. In both schemes the ciphertext equals shaka-packager's, for wick's streams and for libaom's.
