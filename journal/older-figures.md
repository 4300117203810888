# Figures of releases 0.1 to 0.3

These were the performance page's last figures for those releases. Consensus, admission and the encoder have changed since. [Performance](../docs/design/performance.md) has today's.

Runs were on AMD EPYC virtual machines, with 32 cores unless stated, and shared them with the load generator. Times are p50 / p99, and **bold** marks a missed goal or a broken promise. A scenario such as `peak` is run by `go run ./bench/benchmarks peak`. Its encodes hold their slots for their full time, but use 0.1% of the CPU and make 0.5% of the bytes. The *fleet* is 200 nodes of 10 slots with 40,000 titles.

## Floods, on 0.3
Twelve viewers use half of 3 emulated nodes of 4 slots. Then more come within a second, each to a title whose first 10 segments are saved. This is one run each on a busy machine, of `flood --slots 4 --flood N --burn 0.001 --bytes-scale 0.005`. No admitted start was late.

| floods of 2 and 3 times the slots | goal | 0.3 | 0.2 |
|---|---|---|---|
| the first twelve stall for | < 0.1% | none | 7.5 and 19% |
| turned away, of 48 and 72 | | 25 and 48 | none |
| the longest wait | 3 s | **5.3 and 6.1 s** | 8.1 and 13.5 s |
| viewers lost, who give up after 4 s | none | **1 and 4** | 12 and 22 |

## A warm peak, on 0.3
The emulated fleet runs on one machine, with 25,000 viewers at 80% load and prewarm on. About 6,800 warm titles are folded onto one, and the data is in memory. `peak --fold 1 --ramp 60s --duration 30s --data /dev/shm` ran at commit b0c298f, alternately with 0.1 on three fresh seeds. Each had its own load generator.

| | goal | 0.3 | 0.1 |
|---|---|---|---|
| cold p99; p50 is 254 to 273 ms for both | no worse than 0.1 | **975, 354, 345** ms | 341, 326, 328 ms |
| warm p99 | ≤ 50 ms | **608**, 43, 30 ms | 21, 10, 10 ms |
| cores that wick used | no more than 0.1 | **21.9, 21.5, 21.5** | 19.9, 18.9, 18.4 |

Nobody was refused or stalled. The machine has little to spare: in the first run the generator itself was 0.5 s late, and **10 of 33,789 starts were late**. Three runs of a slightly earlier commit gave a cold p99 of **896**, 358 and 368 ms, and the first had **255 late starts**. Release 0.2 needed about as much CPU, largely because tiny segments began to travel between nodes as real ones do.

## Real bytes, on 0.2
`go test ./test/cdn -run '^$' -bench Serving -benchtime 1x` fetches the standard mix from 12 nodes with 6 GB of copies, and from 12 nginx processes that proxy the same files over TLS. It ran three times on an idle machine with TCP Reno, alternately with 0.1 (`RIG_WICK`).

| requests a core-second | goal | 0.2 | 0.1 |
|---|---|---|---|
| any node asked for any segment | twice nginx's 200 to 232 | **218 to 234** | 139 to 142 |
| behind the shipped front's balancer | a fifth of bytes cross between nodes, at most | 684 to 786; none cross | 154 to 156; 69% cross |
| a few segments that every node has in memory | | 785 to 812 | 1,724 to 1,774 |

`real` burns the full CPU cost at real bitrates, on 25 machines of 8 cores. Twenty more play 2,500 viewers at 80% load for a minute, add a premiere of 300, and then lose the coordinator's machine, which is frozen. The warm head is folded onto 62 GB, which is kept out of the page cache. Seeds 211 to 213 ran alternately with 0.1, with about 220 cold starts each.

```sh
wick init m1 … m25 --public
go run ./bench/benchmarks real --cluster wick.cluster --host m1 --viewer-hosts v1,…,v20 --seed 211 --start-at UNIX --keep runs  # on all 45
go run ./bench/benchmarks report real runs/*.rec
```

| | goal | 0.2 | 0.1 |
|---|---|---|---|
| cold p99 | the encode's p99 + 100 ms | 530, 542 and 570 ms, or 85 to 91 ms more | 29 to 36 refused; 636 to 673 ms for the rest |
| cold at 1080p, median | | 498 ms | 555 ms |
| warm p99 | 60 ms | **107 to 116 ms** | 121 to 143 ms |
| the premiere | no stall; under twice a machine's share | no stall; 1.16 at most | 4 to 14 s of stalls; 1.13 |
| slowest start with a machine lost | 3 s cold, 1 s warm | 0.93 and 0.75 s | 2 to 11 refused; 1.09 and 0.75 s |

The tunnelled network was the limit of warm starts: in the same runs, 2.5 MB from a bare server's memory took 37 / 115 ms. The cores are slow, too. Idle, they need 353 to 447 ms for a 1080p start's encode, which lists at 300, so this load filled every slot, and 12 to 17% of new viewers got a shorter ladder. With seed 213 **one seek took 3.7 s**; its cause has since been fixed, and the run was not repeated.

## Prewarm, on 0.2
`planner --seed 1` runs the real planner on a simulated clock with ideal slots, until the fleet's peak would offer 80%. Meanwhile it learns from a tenth of that audience. Standard viewers need 3.15 hours of every slot and 54 TB, which is 0.42 and 0.44 of what 0.1's order needed, against a goal of 0.65. Other skews, mixes and a wrong popularity column give 0.27 to 0.60. `--session 40m` gives **0.89 and 0.93**, because such viewers want all of a title alike. On a running, emulated cluster, `openings --scale 0.1` warms every title's opening in 197 s, against a goal of 4 minutes.

## The picture, on 0.3
`go run ./bench/realvideo --wick OLD --wick NEW --cases picture --vmaf PROGRAM FILE` scores a title's first 8 s, frame by frame, at the rendition's own size. It also encodes those frames with x264 `medium`, in 4 s segments at five qualities, to compare bits at the same mean score. Bits are by VMAF / SSIM, and for the five natural clips a geometric mean.

Those clips were not used to choose the settings. They were scaled up to 1080p, and one has generated grain. The drawing and the text are generated.

| | goal | 0.3 | 0.2 |
|---|---|---|---|
| natural clips: VMAF's jump at a keyframe, at 1080p and 480p | 0.35 of 0.2's | 1.7, 1.4 | 15.5, 11.5 |
| their worst swing between two frames | 0.5 of 0.2's | 5.8, 4.3 | 16.9, 12.5 |
| their bits over `medium`'s, 1080p | 5% more than 0.2's | 0.94 / 1.40 | 1.21 / 1.35 |
| the same at 480p | 10% more | 1.23 / 1.60 | 1.37 / 1.52 |
| the worst of them, a still camera, 1080p | 5% more | 1.47 / **2.05** | 1.43 / 1.69 |
| a drawing, 1080p | half of 0.2's excess | 1.39 / 1.59 | 2.46 / 2.17 |
| a drawing, 480p | the same | 1.13 / 1.51 | 2.11 / 2.06 |
| a scrolling page, 1080p | the same | 0.82 / 1.01 | 2.04 / 2.16 |
| a scrolling page, 480p | the same | 0.58 / 0.95 | 7.41 / 8.00 |
| credits that scroll by ninths of a line, 480p | the same | **2.11 / 2.17** | 2.15 / 2.69 |

`go run ./bench/realvideo --pin --wick WICK --cases start,seek,watch FILE` timed both releases alternately, on one idle machine, with [two 1080p clips](#real-video-on-02). These are the medians of three runs, in seconds, with their range. Only the gain in CPU is clear of the noise. On a busy machine, drawings and text took **5 to 6% more CPU**, and credits started in **0.39 s** against 0.30.

| | 0.3 | 0.2 |
|---|---|---|
| phone clip: start | 0.50 (0.46 to 0.56) | 0.55 (0.45 to 0.60) |
| its seek | 0.69 (0.63 to 0.76) | 0.75 (0.73 to 0.75) |
| bird clip: start | 0.48 (0.47 to 0.54) | 0.48 (0.43 to 0.61) |
| its seek | 0.58 (0.55 to 0.69) | 0.69 (0.64 to 0.74) |
| CPU for a watched segment of the phone clip | 3.3 (3.2 to 3.5) | 3.8 (3.8 to 3.9) |

## Imports, on 0.3
Three emulated nodes on three shared cores took 400,000 stand-in titles while viewers played. Each figure is one run, and [the journal](imports.md) has the method.

| | 0.3 | 0.2 |
|---|---|---|
| slowest cold start during the first import | 0.40 s | 4.6 s |
| the same while every popularity changes | 0.35 s | 7.2 s, and 9 of 126 refused |
| the coordinator's CPU for one more title | 0.1 s | 8.6 s |

## Real video, on 0.2
Nothing is emulated here. `go run ./bench/realvideo --pin --wick OLD --wick NEW --cases start,seek,watch,warm FILE` alternates two releases, on 4 nodes of 8 cores of one idle machine. The sources are 40 s loops of camera clips, in 1080p H.264 at 8 Mbit/s and 4K HDR HEVC at 25, with keyframes 10 s apart. A start is at 1080p with sound, and a seek lands 8 s past a keyframe, so decoding bounds it. Figures are medians of 3 or 5, in seconds. Those marked † are from an earlier commit of 0.2, 9ce39c8.

| | 0.2 | 0.1 | ratio | goal |
|---|---|---|---|---|
| phone clip: start, seek | 0.54, 0.70 | 0.96, 1.54 | **0.56**, 0.45 | 0.5 |
| the same on four machines (`--server`) | 0.45, 0.61 | 0.91, 1.22 | 0.49, 0.50 | 0.5 |
| bird clip: start, seek | 0.47, 0.61 | 0.86, 1.12 | **0.55, 0.54** | 0.5 |
| its start on four machines | 0.36 | 0.85 | 0.42 | 0.5 |
| grain with fast motion: start, seek | 0.62, 0.75 | 1.90, 3.40 | 0.33, 0.22 | 0.5 |
| 4K: start, seek | 1.95, 2.61 | 5.52, 7.01 | 0.35, **0.37** | 0.5, 0.3 |
| a seek in 4K60 at 40 Mbit/s, on 2 nodes of 8 cores or of 16 | **5.4, 5.5** | | | 2.5 s |
| CPU for a watched segment, with keyframes 10 s † and 2 s apart; one run each | 4.4, 3.4 | 9.9, 6.0 | 0.44, 0.56 | 0.45, 0.58 |
| CPU to warm a segment at four sizes † | 7.9 | 33.6 | 0.24 | 0.4 |

Under load, four machines of 8 cores served 1,000 ten-minute titles of the two 1080p clips, with prewarm on. A real segment cost about twice the list price, so the load is given as the slots that viewers held. The goal at 80% is a cold p99 of 1 s, and stalls under 0.1%.

```sh
wick init m1 m2 m3 m4 --public   # then "wick up" on each, and import the titles
wick bench --cluster wick.cluster --load 0.39 --ramp 45s --duration 180s --seeks 10
```

| `--load` | slots held | cold starts | stalls |
|---|---|---|---|
| 0.34, twice | 61 and 66% | p99 0.91 and 0.77 s | none |
| 0.39, with 136 cold starts | 84% | 0.47 / 0.79 s | 0.07% |
| 0.43, twice; most ladders were shortened | 88 and 97% | p99 0.77 and 0.82 s | **0.36 and 0.10%** |
| 0.8, with `--ramp 15s --duration 80s --seeks 5`, twice | 99% | 7 refused in each; one admitted start took **3.15 s** | **2.5 and 0.7%** |

Two other servers (`--server`) ran beside 2 nodes of 4 slots, on the same 8 cores of a busy machine. Each cell is the phone clip, and then a cartoon.

| | start | seek | 20 viewers | 8 titles at once, the median viewer |
|---|---|---|---|---|
| wick | 0.78, 0.76 | 1.03, 1.01 | 0.91, 0.93 | 4.06 |
| go-vod 0.1.28 | 3.19, 2.62 | 4.71, 3.61 | 2.94, 2.41 | times out |
| go-transcode `a4b556b` | 2.85, 2.54 | 2.55, 1.93 | 2.88, 2.75 | times out |
| the better of them, with wick's x264 settings | 0.81, 0.87 | 1.29, 1.09 | 0.90, 1.12 | 4.03 |

wick takes 0.27 to **0.52** of the better one's time as it ships, against a goal of 0.5. At equal settings, its lead is within the spread of the runs.

## Sources in object storage, on 0.2
The store is an HTTP server on loopback that delays each first byte and does not limit bandwidth. Figures are medians of 3 at 1080p. The ProRes start ran on 4 idle nodes of 8 slots, and the rest on a shared machine.

```sh
go run ./bench/realvideo --wick OLD --wick NEW --nodes 3 --slots 4 --from file,100ms --cases start film.mp4
go run ./bench/realvideo --wick OLD --wick NEW --nodes 3 --slots 4 --from 1ms --cases read film.mp4
go test ./test/sources -run '^$' -bench Import -benchtime 1x -timeout 1h -titles 40000 -nodes 8
```

| | goal | 0.2 | 0.1 |
|---|---|---|---|
| what a delay of 100 ms adds to a start, from H.264 at 8 Mbit/s | 0.35 s | 0.25 s | 0.50 s |
| the same with a 90-minute film's index, for a start and a seek | 0.35 s | 0.18 and 0.19 s; at worst **0.38 s** | |
| a start from ProRes at 164 Mbit/s, with a delay of 30 ms | 1.5 s | 0.65 s | 5.14 s |
| bytes read over bytes watched, for each, besides one reading for the digest | 1.3 | 1.05 and 1.00 | 6.85 and 2.67 |

From SeaweedFS at 30 ms, 8 nodes on one busy machine imported 40,000 clips of 1 s in 607 s. Four machines of 8 cores imported 128 local films of 90 minutes, in 1080p H.264, in 139 s. That is 35 core-seconds a film, mostly to encode samples, so 40,000 would take about 12 minutes on 200 nodes of 10 cores if the rate scales. Each ran once.

## Slow viewers, on 0.2
With 2,000 viewers on emulated links of 0.8 Mbit/s, a node and its sockets took at most 560 MiB, and a quick viewer's warm start 18 ms (`go test ./test/trouble -run TwoThousand -v`).

## Storage, on 0.2
`go test ./test/repair -run xxx -bench Partner -benchtime 1x` kills one of three nodes. It ran three times on a busy machine. `under_replicated` was exact after 1.6 to 2.4 s, and repair began within 1 s of the grace. Copies of 1.6 MB were repaired at 319 to 352 MB/s with no viewers, where one plain writer got 193 to 214. A million copies of 500 bytes, in memory, went at 1,900 to 2,400 a second.

`go test ./test/archive -run FiveTimes -v` plays 2,880 MiB on three disks of 192 MiB, with a local SeaweedFS that is delayed by 50 ms. An evicted 1080p segment started in 62 to 79 ms at the median and 111 ms at most. It took 0.58 s during the bucket's outages, which lasted 8 s and had only eight viewers. Nothing was refused outside the test's two power cuts.

## Under faults, on 0.2
[`test/witness`](../test/witness/README.md) judged five 8-core machines for 15 minutes, with nothing emulated, through an upgrade from 0.1, 42 faults and a 70 s flood at 370% load. Real video, prewarm, deletions and the archive were in play. This is one run at 1d48a84, and [the journal](independent-check.md#the-check-of-the-second-release) has the method.

| | cases | broken |
|---|---|---|
| P1, P2, P4, withdrawals and deletions | 3,208 in the final audit | none |
| cold starts, 353 / 1,283 ms | 2,238 | none, but **one** of `wick bench`'s 1,187 took 3.3 s after a power cut |
| warm starts, 25 / 310 ms | 6,733 | **one**, of 1.15 s, which was archived and encoded again |
| requests outside the flood | | **4** new viewers refused by 0.1's coordinator, and **66** short ladders |

In the flood, viewers **stalled for 4.9%** of their time.

## Measured only on release 0.1
The scheduler has changed since these runs, and they have no newer figures. [The journal](first-release-figures.md) has their commands and methods, and further runs.

| run | release 0.1 |
|---|---|
| 3 nodes of 8 slots on one machine, at the same | 266 / 464 ms, and 323 / **559 ms** on slower cores |
| 1,008 nodes and 125,000 viewers on 63 machines, emulated with 0.2% of the bytes and folded | 309 / 425 ms; dispatch resumed 1.36 s after the coordinator was killed |
| the fleet on two sites 20 ms apart, likewise | cold 341 / **564 ms**, and warm 26 / **120 ms** |
| the fleet's coordinator killed, paused or cut off, emulated and folded | Saves resumed in about 0.6 s. |
| a ledger of 200 million segments, or 9.9 GB | An empty node was ready in 46 and **75 s** over loopback, and a lookup took **21 and 38 µs** against 1.3 when empty. |
| the idle fleet | It took **1.7 to 2.6 cores**, and up to **113 MB** a node. |

Every node applies every record, so expect that to limit a cluster near 2,000 nodes.
