# A release that carries its own libraries

## The problem
Release 0.4's `wick-encoder` loaded Debian 12's FFmpeg by its version, so it started nowhere else. An update of the system could also change a decoder under a title whose bytes are promised for ever.

## Options
| option | why not |
|---|---|
| Load each system's FFmpeg. | The build's name has FFmpeg's release, so Debian 13 could not make old titles. |
| Ship what `wick-encoder keep` copies. | It is every library that Debian's FFmpeg links, each with a licence and a source to ship. Not built. |
| Link statically against musl. | The encoder tunes and wraps glibc's allocator, and codecs fill tables from glibc's `libm`. Not built. |
| A newer FFmpeg. | Old titles would need a second encoder. |
| **Compile Debian 12's own sources, and link them statically with glibc.** | Chosen. |

All of FFmpeg's own codecs and filters stay in. A list of those in use would save some of the 37 MB, but would go out of date unnoticed, since CI tests the encoder that loads Debian's libraries.

## Results
The first static build had the same name as the dynamic one, and made the recorded bytes of recipes 2 to 6.

I expected arm64 to differ, because gcc and Go both fuse multiplications with additions there. With `-ffp-contract=off` for the libraries, it made every recorded byte under qemu-user. So did the first segment of all 36 tracks of six further clips, among them 4K HDR, ProRes, interlaced MPEG-2 and 7.1 sound. I did not try it without that flag.

CPU seconds for a segment of a 1080p clip, by `BenchmarkWatching`. The two encoders ran at the same time on a busy machine, six times, and swapped cores each time:

| | static | Debian's libraries |
|---|---|---|
| 360p | 1.13 (1.06 to 1.27) | 1.13 (1.04 to 1.30) |
| 1080p | 2.32 (2.13 to 2.65) | 2.33 (2.09 to 2.73) |
| a process's start and self-test, wall time, mean of 40 | 92 ms | 132 ms |

So encodes cost the same, as far as that noise can show, and a process starts 40 ms sooner.

## What a static link changes
- The encoder defines `malloc` to notice failed allocations, and calls glibc's under another name. In a static link both come from one object, so the linker is told to keep the first definition. A test starves the released program to show that its own is in use.
- Tests that tamper with the encoder through `LD_PRELOAD` can't reach a static one. With `TEST_ENCODER`, 194 of the encoder pool's tests pass, and the 11 that depend on the dynamic loader fail or hang.

## The image
buildah makes it from `scratch`, with no daemon or registry. It was never run: `crun` 1.8 refused the test machine with "cgroups in hybrid mode not supported".
