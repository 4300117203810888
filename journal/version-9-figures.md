# Figures of cluster version 9

These were the performance page's figures for commit 3e978b05, which other entries call release 0.5. They come from builds shortly before it, and most are from a single run. [Performance](../docs/design/performance.md) has today's. The commands have today's paths.

Runs were on AMD EPYC virtual machines, with 32 cores unless stated, which also ran the load generator. Paired times are p50 / p99. A *floor* is the least that the hardware allows, and **bold** marks a missed goal or a broken promise.

| what | goal | measured |
|---|---|---|
| [viewers of real video](#viewers-of-real-video) on 24 cores | twice release 0.4's | **about 1.2 times:** 27.8 against 22.8 |
| the same, with masters that can be served unencoded | four times | **missed:** a trial of 77 viewers got 40% of their bitrate |
| [CPU for a segment](#cpu-for-a-segment), over its floor | 1.2 | **1.40** |
| the same from 4K HDR | 1.25 | 0.98 to 1.22, for the encoder alone |
| the cheapest rung, in plain decodes | 0.85 | 0.64 to **0.98**, for the encoder alone |
| importing a ten-minute title | 10 core-seconds | **[19.6 to 19.9](import-cpu.md)** |
| [a cold start and a seek](#cold-starts), over their floors | 1.4 | **3.2 and 2.5:** 0.32 and 0.48 s |
| a player's first picture, cold behind warm | 0.15 s | 0.11 s in hls.js and 0.08 in dash.js; **0.35 in Shaka, and 0.3 to 0.6 for resumes** |
| a cold seek in 4K | 2 s | **2.3 s** |
| [real video on 128 cores](#real-video-on-sixteen-machines), with a machine lost | every promise holds | every promise held; **0.11% stalls** |
| [25,000 viewers](#25000-viewers) at real video's prices, on 220 empty nodes, simulated | 0.1% refused | **20%** |
| the same on 200 nodes, after twelve idle hours | none refused, at 75% of the bitrate | none, at 94% |
| 25,000 viewers on 200 emulated nodes | no refusal or stall; cold p99 of 0.4 s | none; **0.78 s** |
| then 99 of the nodes are lost | stalls under 0.1% | **6.8%, with late starts and 503s** |
| [`wick restart` under load](#restarts-and-full-disks) | no late start | none of 4,066 |

## Viewers of real video
With nothing saved, 24 cores carried 27.8 viewers of 1080p H.264 in three trials on a quiet host, but in only one of five on hosts that held their cores back. They failed with 31.6 in all three trials. Release 0.4 carried 22.8, on another day. A trial passes if nobody is refused, no start or seek takes over 3 s, stalls stay under 0.1%, and viewers get 70% of the bitrate that they want.

```sh
go build -o bin/ ./cmd/wick && GOBIN=$PWD/bin deploy/install-encoder.sh
go run ./bench/capacity --ramp 45s --duration 55s --seed 2 --trials 1 --viewers 12.5   # --wick BINARY or --ffmpeg for the other rows
```

| | viewers | bitrate | stalls | refused | cold p99 | encoders' CPU a segment |
|---|---|---|---|---|---|---|
| commit df1b007b | 27.8 | 89% | 0 | 0 | 480 ms | 2.53 s |
| | 27.8 | 80% | 0 | 0 | 683 ms | 2.65 s |
| | 27.8 | 78% | 0 | 0 | 528 ms | 2.72 s |
| the same, while the host held its cores back | 27.8 | **61%** | 0.08% | 0 | 654 ms | 2.82 s |
| commit a1f685d0, on a slower host that held them back more | 27.8 | 72% | 0.01% | 0 | 682 ms | 2.69 s |
| | 27.8 | **58%** | 0 | 0 | 621 ms | 2.83 s |
| | 27.8 | **56%** | 0 | 0 | 828 ms | 2.74 s |
| | 27.8 | **49%** | 0.01% | 0 | 913 ms | 3.07 s |
| release 0.4 | 22.8 | 78% | 0 | 0 | 971 ms | 3.61 s |
| | 29.4 | **59%** | **1.7%** | **2** | 522 ms | 3.37 s |
| one ffmpeg for each viewer, on a slower machine | 21.7 | **66%** | **0.58%** | | **3.8 s** | 2.97 s |

Each row is one trial. A plain decode of a segment took 1.1 to 1.2 s, and 1.4 s on the slower machines. The 200 titles last five minutes, and are links to ten masters of mixed rates, GOPs and grain. A quarter of the viewers buffer minutes ahead, so about 1.4 times as much is fetched as watched. The journal has [the trials with 31.6 viewers](cost-of-the-fixes.md#real-video), [earlier ones](both-limits.md), and [the method's limits](capacity.md).

## CPU for a segment
The floor is the CPU time to decode the source and run x264 on one thread, measured while wick ran. Each figure is one run with [recipe 6](encoder-threads.md), on a quiet machine for the cluster and a busy one for 4K.

```sh
go test -tags libav ./internal/encode/pool -run '^$' -bench 'Watching|Start' -benchtime 10x -source /path/to/film.mp4
```

| CPU seconds for a watched segment | floor | wick | ratio |
|---|---|---|---|
| four nodes, with ten viewers of 1080p30 H.264 from 360p to 1080p, and one start in fifteen segments | 1.92, 1.86 | 2.68, 2.63 | **1.40, 1.41** |
| the encoder alone, from 4K HDR HEVC to 360p | 6.0 | 5.9 | 0.98 |
| the same to 1080p | 7.2 | 8.7 | 1.22 |

**Some of that speed cost quality.** From 720p up, [SSIM is 0.1 to 0.3 dB lower](quick-x264.md) than with the recipe before, and one grainy clip took 26% more bits, against a limit of 3%.

## Cold starts
```sh
npm ci && go run ./bench/realvideo --pin --wick OLD --wick NEW --cases start,seek,hls.js,shaka-resume,busy film.mp4
```

Commit e3a0f307 ran on four nodes of 8 cores of one machine. The source was a camera clip in 1080p25 H.264 at 7 Mbit/s, and a seek lands 8 s past a keyframe. These are medians of seven in ms, with the range, and the releases took turns. A *floor* is calculated from each picture's time on one thread.

| step | start | seek |
|---|---|---|
| queue | 1 | 1 |
| encode, on two nodes | 298, with a floor of 135 | 455, with a floor of 232 |
| two copies and the commit | 8, with a floor of 2 | 9, with a floor of 2 |
| audio, meanwhile | 25 | 19 |
| in all, with playlists | **317** (300 to 350) | **479** (450 to 540) |
| the floor on all four nodes | 100 | 193 |
| release 0.4 | 621 (460 to 990) | 601 (540 to 910) |

Unmodified players in Chromium, at 40 ms and 25 Mbit/s, showed their first picture after these seconds, cold / warm. The goal is at most 0.15 s between the two. They are medians of three, and the virtual machine's host was busy.

| | from the beginning | a resume | a resume with `?t=` |
|---|---|---|---|
| hls.js | 0.52 / 0.41 | **1.01** / 0.50 | **0.83** / 0.52 |
| dash.js | 0.49 / 0.41 | **1.03** / 0.53 | not measured |
| Shaka | **1.04** / 0.69 | **1.58** / 0.94 | **1.32** / 0.85 |

With 30 viewers of unsaved titles, and 73% of the cores in use, the slowest of ten starts and seeks took 0.59 s. Two of the ten were offered no 1080p. A cold seek in 4K24 HEVC took **2.3 s** in one run of an earlier commit. The journal has [each step](start-steps.md), and [what players wait for](guessing-starts.md).

## Real video on sixteen machines
These are 128 cores with nothing saved, and 600 titles of four minutes. A tenth are 4K HEVC and a tenth ProRes. Each row is one run of `wick bench --ramp 45s --players mixed` for 60 or 75 s, at commit e3f5c314.

| viewers | bitrate | stalls | turned away | cold p50, and the slowest |
|---|---|---|---|---|
| 83, and the coordinator's machine freezes | 77% | **0.11%** | none | 533 ms, **2.5 s** |
| 102 | **68%** | **0.21%** | **1** | 506 ms, **2.3 s** |
| 123 | **49%** | **0.44%** | **2** | 467 ms, **2.0 s** |

Every promise held through the loss. The slowest starts are all of 4K titles. [The journal](separate-machines.md) has the method.

## Imports of real video
Three nodes of 8 slots shared one AMD EPYC machine of 32 cores with other work, at a load average of 35 to 80. The film is a phone's clip looped for 90 minutes: 5.0 GB of 1080p H.264. Files were in memory. Each figure is one run.

```sh
go test -tags libav ./test/sources -run '^$' -bench FilmPlays -benchtime 1x -source FILM
```

| from the import's start to its first segment at 1080p | seconds | downloads |
|---|---|---|
| MP4 with stereo AAC, from a path | 12.8 and 13.8 | |
| the same from SeaweedFS | 13.9 | 1.03 |
| Matroska with stereo AAC and subtitles, from a path | 14.9 | |

One thread decodes each stream of audio, and that sets the pace of the pass. It takes 6 s for stereo AAC, and 13 s for 5.1 AC-3, so such a film needs over 20 s. The sample encodes take most of the rest.

A library of 24 such MP4s, 120 GB, took 81 s, which is 1.5 GB/s. The cores were the limit. Meanwhile a cold segment at 1080p took 0.36 to 0.76 s, against 0.22 to 0.28 s before.

## 25,000 viewers
This run is *emulated*: encodes hold their slots for their full time, but use 0.1% of the CPU and make 0.2% of the bytes. It shows how wick coordinates, and not a real viewer's start time.

200 nodes of 10 slots start with 40,000 titles and nothing saved. The audience grows to 25,000 in 20 minutes and holds for 6, which asks for about 160% of the slots. Half of the viewers adapt like hls.js, and half like Shaka. A quarter give up any request after 4 s.

```sh
wick init m1 … m20 --nodes-per-host 10 --public --burn 0.001 --bytes-scale 0.002
go run ./bench/benchmarks evening-kill-half --hold 6m --cluster wick.cluster --host m1 --seed 43 --start-at UNIX --keep runs  # on each
go run ./bench/benchmarks report evening-kill-half runs/*.rec
```

This is one run of commit da071911 on twenty 6-core machines. Their hosts withheld 4 to 55% of the CPU time, and the generator itself ran late. [Release 0.3](third-release-figures.md) had quicker starts on other machines, and it is not known how much of the difference is wick's.

| | goal | measured |
|---|---|---|
| 52,591 cold starts and seeks | p99 ≤ 400 ms | 293 / **781 ms**, and at most 2.8 s |
| 96,078 warm ones | none over 1 s | 24 / 470 ms, and at most **3.1 s** |
| refusals and stalls | none; < 0.1% | none |
| the longest wait of any request | 3 s | **4.0 s** |
| viewers with every rendition, in the last two thirds of the run | half | 72.7% |
| share of the wanted bitrate, in the same time | 68% | 76.2% |

Then 99 nodes were killed, the coordinator among them. **P3 and P5 were broken, and worse than on 0.3.** In three minutes:

- Viewers **stalled for 6.8%** of their time, and **5,131 who give up after 4 s were lost**.
- **3,167 of 14,685 admitted starts and seeks were late, and 1,506 failed.**
- Four coordinators took office in turn, and **98,490 requests of viewers who were watching got 503**. A bare majority commits at the pace of its slowest machine.

[The journal](separate-machines.md) has a second run, with 2.8% of stalls. At the prices of real 1080p masters, [a simulated evening](prewarm-floor.md#25000-viewers-at-measured-prices) on 220 empty nodes **refuses 20%**. After twelve idle hours, 200 nodes refuse nobody, at 94% of the bitrate.

## Restarts and full disks
Five nodes ran the stand-in encoder on four cores of a busy machine.

| run | result |
|---|---|
| [`wick restart` at 70% load](restarts.md), three times | It took 9 to 10 s. None of 4,066 starts was late or refused. |
| [every disk full for 45 s](unsaved-bytes.md), twice | Viewers who were watching had no stall or error. |
