# Long-lived encoder processes, in place of the ffmpeg command

[The first attempt at speed](real-video-speed.md) ended with "only less work can halve the time". With the
ffmpeg command, every 2 s part started a process, probed the streams, touched fresh memory and decoded from the
last keyframe, and every rung did all that again. The same design was also behind most wrong pictures: the
command line can't say "use this index", "this keyframe is hidden" or "stop skipping pictures now".

## The choice

The design that lost is the whole of `internal/encode/ffmpeg` at `8f390b0`. What remains of it only makes the
titles that it planned.

Part of the gain is x264's settings, which the command could have had too. So 0.1 was also run behind a wrapper that
gave it the new ones. On 4 nodes of 8 cores, with the phone clip and keyframes 10 s apart, in turns:

| | the command | the command, new settings | processes |
|---|---|---|---|
| a cold 1080p start, median of 5 | 1.10 s | 0.67 s | 0.49 s |
| CPU to warm a segment at four sizes, median of 3 | 33.6 s | 28.5 s | 7.9 s |

So the settings are most of a start's gain, and the processes nearly all of the CPU's.

Two smaller ideas had failed in a prototype: starting ffmpeg beforehand saved 0.04 s, and ffmpeg 9.0 was no
faster. Linking libav into `wick` itself was never built. A decoder's crash would end the node, a part could not be
suspended with a signal, and x264 would put all of wick under the GPL.

The price is a second program, cgo, and a setup step that 0.1 did not need.

## Landlock
An encoder reads through its node, so it needs no file at all once its libraries are loaded, and its rules are empty. It confines itself with go-landlock, which reaches threads that began before Go did: by the kernel's own flag where there is one, and else through libpsx. The tests run the first way. The second was run once, with a copy of the library that took the kernel for an older one: the same tests passed, and 200 of 200 starts. Namespaces were not tried, since containers often forbid them. Seccomp was first only a stand-in for Landlock. [Now both are always used](sandbox.md).

## go-astiav, or a binding of our own

The prototype used go-astiav v0.42, which works only with FFmpeg 8.0. Debian 12 has 5.1, and the release for that
is v0.13.1. Its source has no custom I/O, which is how an encoder reads through its node and nothing else. Nor has
it `skip_frame`, index entries, `discard`, programmes, the marks of interlacing or `av_force_cpu_flags`, and it
reaches x264 only through libavcodec. Each of its releases fits one FFmpeg, so an operator's upgrade would need a
change to wick. It was not timed, since both bindings are a few C calls a frame. Ours is 1,225 lines.

## x264's settings

Bits at the SSIM that 0.1's settings give (`veryfast`, CRF 23, no B-frames), on 2 s of each clip at up to 1080p,
and then at 480p. Each is interpolated between two quantizers, with the ffmpeg command and the same x264.

| clip | constant QP, `subme=1` | constant QP, `me=dia` (kept) | that with trellis | CRF and mbtree, `me=dia:subme=1` |
|---|---|---|---|---|
| phone | −13%, −2% | −21%, −8% | −22%, −8% | +6%, −7% |
| bird | +9%, +15% | +3%, +9% | +2%, +5% | +1%, +5% |
| bird with grain | 0%, +11% | +3%, +7% | | |
| bird at four times the speed, panning | −4%, +2% | −11%, −5% | | |
| a cartoon | −9%, +1% | −23%, −6% | | |
| an old film | −2%, −6% | +4%, −8% | | |
| a 720p sample | | +4%, +7% | +2%, +4% | +1%, +2% |
| a phone's HEVC | +20%, +20% | +13%, +17% | +9%, +16% | −2%, +10% |

The aim was at most +10%. The first column was in use until the harder clips were tried, and missed on three. The
kept settings miss on one, which wants adaptive quantization. The last column meets the aim on the four clips that it was
tried on, and is the thing to try next: the machine was too busy to tell its CPU time from the others', and its
lookahead adds frames of delay to a start. A better keyframe (`ipratio=2`), `p8x8` and a wider dead zone gained nothing.

That was tried next. With `crf:rc-lookahead=10:aq-mode=2:subme=1`, all eight clips were within +8%. But with a lookahead of 5 or 10, a start's encode took
0.39 to 0.48 s against 0.34, and a watched 1080p segment a quarter more CPU. What was kept imitates it for nothing. Each picture's
quantizer follows a fixed pattern, with `dct-decimate=0` and `chroma-qp-offset=-3`, and the eight take from 24% fewer bits to 9%
more. The pattern alone left the hard clip at +11 and +12%, and the two settings alone at +6 and +14%. Nobody has watched it in motion.

Those settings were chosen on those eight. On seven other clips they did better than the last ones, and still missed on four:

| clip, at up to 1080p and at 480p | before | kept | with lookahead |
|---|---|---|---|
| flat drawn shapes | +47%, +40% | +34%, +20% | +36%, +30% |
| the same on white | +126%, +59% | +114%, +21% | +93%, +48% |
| points of light at night | +32%, +33% | +27%, +28% | +14%, +15% |
| a roof, at 360p | +28% | +19% | +12% |
| a phone's 10-bit clip | +10%, +14% | +2%, −4% | +6%, 0% |
| a 480p sample | −17% | −23% | −7% |

The seventh gave figures from −93% to +344%, which can't be believed. Lookahead does not cure the drawings, so the cause there
may be the cheap motion search. The next thing to try is to let the import choose between two settings for each title.

## A peak that is true

The import encodes a few parts: some spread evenly, and some where the source has the most bytes. A test with noise
that no sample saw then showed a segment that failed for ever, since even QP 51 passed the budget. x264's quantizers
up to 69 drop coefficients outright, and a floor under the budget makes the last of them always fit.

## One decode, and one wide process

The worker prepares all the parts that it holds before it starts any. The first to get slots takes the others of
its segment along, so the scheduler needs only one rule: a segment's rungs go to one worker.

The first quiet measurement of a 1080p start gave 0.58 of 0.1's time, not the prototype's 0.4. The pool was
sparing each viewer's decoder, so every start got a process that had never encoded, and touched 700 to 950 MB of new
pages. Now one process a node keeps a touched heap for starts alone, and the others stay near 290 MB. That took the
phone clip to 0.45, but left the bird clip at 0.59. Huge pages (0.52 s), 16 x264 threads (0.53 s) and 8 (0.49 s) were
no better than 12 (0.49 s). The next guess was the scheduler: it gave a start the fewest slots for 250 ms at its price, and
for a cheap title those fit on one node. Real starts now aim at half that. In the next run, seeks were
at 0.49 and 0.48, but starts took 0.51 s on both clips, which is 0.58 and 0.61: 0.1 was quicker in that run, so the 0.45
had been partly luck.

A start turned out to be bound by CPU: one part took 2 CPU-seconds on 8 cores. These ran in turns on one 8-core machine, nine times each:

| the first part of the bird clip | time | CPU |
|---|---|---|
| 16 threads for the decoder and 12 for x264 | 0.35 s | 1.98 s |
| with the ready heap in huge pages | 0.32 s | 1.90 s |
| and 8 and 8 threads (kept) | 0.28 s | 1.74 s |
| and `subme=1`, which costs too many bits | 0.26 s | 1.58 s |

A decoder runs one picture past the end for each thread. A seek wants the 16 all the same: at 4K it took 2.2 s with them, and 2.7 s
with 8. With 32 threads on 16 cores, a 4K60 seek took 6.8 s against 5.5. It must decode 480 pictures of HEVC that depend on one
another, and nothing that I tried shortens that. FFmpeg's scaler took up to twice as long with its gather instructions as
without, and the tone map lost a fifth of its time to shorter loops.

## What public samples found

403 files came from the test data of Media3, Shaka Packager, PeerTube, Mediabunny, mp4parser, mux.js and libwebm, and
`TestAgainstFFmpeg` held each against the command's own decode. Four more, which are long and large, were left out for
time. The first run found two faults that generated files had not:

- A 3GP file's index calls ordinary pictures keyframes, and 155 of its 475 frames were wrong. A decoder that would guess
  is now believed only once it gives an intra picture.
- FFmpeg 5.1 loses the last pictures of H.264 that it entered at an open GOP, and how many depends on its threads. One
  segment had two sets of bytes. It is now told to show everything, and wick drops what has not recovered.

It also found short titles whose sound passed its declared peak, and tiny pictures that were stretched. The tests of
each kind found three more. The ProRes decoder wipes a container's colour labels when the pictures have none. The AV1
decoder ignores edit lists. And the check for Matroska's cues always passed, because a seek without them reads the whole
file and builds its own.

In the second run, 145 files were refused with a cause, 117 of them for having no video, and 253 matched. Of the five
that differed, two were 10×12 pictures whose shape was rounded by 4%, which is fixed. In two, AAC's first 10 ms fade in.
In the last, the sound starts 64 ms late, as the file says, and the reference had dropped the gap. Nine of the refused
files give ffmpeg some pictures: they are cut short, corrupt, encrypted, Dolby Vision, or have no usable sound.
