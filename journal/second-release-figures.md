# What release 0.2's scheduler measured

These runs were made on release 0.2 (commit 5efda83), or on commits shortly before it. [The inbox](inbox.md) and [fewer rules](fewer-rules.md) have replaced that scheduler, so they are not today's figures. [Performance](../docs/design/performance.md) has those, and says what is emulated. Times are p50 / p99, and **bold** marks a missed goal or a broken promise.

## The first evening
The fleet starts with nothing saved. The audience grows to 25,000 in 20 minutes and holds for 10, which offers about 150% of the slots. Half of the viewers adapt like hls.js, and half like Shaka. This is one emulated run of commit 98290f6, on fourteen 8-core machines.

```sh
wick init m1 … m14 --nodes-per-host 15 --public --burn 0.001 --bytes-scale 0.005  # then cut the file to 200
go run ./bench/benchmarks long-evening --cluster wick.cluster --host m1 --seed 42 --start-at UNIX --keep runs  # on each
go run ./bench/benchmarks report long-evening runs/*.rec
```

| | goal | measured |
|---|---|---|
| 59,602 cold starts and seeks | p99 ≤ 500 ms | 238 / 419 ms |
| 118,785 warm ones | none over 1 s | 13 / 68 ms, and at most 680 |
| refusals and stalls | none; < 0.1% | none |
| viewers with every rendition, last 20 minutes | half | 54.9% |
| bitrate over that wanted, last 20 minutes | 70% | 70.6% |

No start took over 750 ms until a title was imported, 3 s before the end. From then on the coordinator's one goroutine fell behind three times, **which broke P3 and P5**:

| at the peak | result |
|---|---|
| the import | **Four starts took up to 3.2 s.** |
| a premiere of 3,000, and a 30 s pause of the coordinator | **For 15 s, cold starts were late or refused, and so were some who were watching.** The crowd started within 1.4 s, and **96%** of it got every rendition. |
| 6,857 cold starts at once, and 20 s later 99 nodes killed | **Hardly any cold segment was served for two minutes.** The 101 nodes then carried 19,000 viewers, at 52% of their bitrate and with 0.01% of stalls. |

Origins of 0.2 ask less of a coordinator that lags. [At a fifth of the size](starts-in-overload.md#the-coordinator-falls-behind), that put the collapse off but did not rule it out.

These ran once on eight machines, from empty, with 6,000 to 7,000 viewers. Every promise held, nobody stalled, and only the burst got anybody refused.

| `whole-ladder`, and then `mishaps` at 80% load | cold p99, with a goal of 500 ms | slowest |
|---|---|---|
| 89% load, with every rendition for all | 349 ms | 0.4 s |
| before, during and after deleting 1,000 saved titles | 345, 390 and 342 ms | 0.4 s |
| a full node on each machine | **551 ms** | 0.6 s |
| two machines lose each other | **521 ms** | 0.7 s |
| 6,857 cold starts at once, of which 1,667 played and the rest were turned away | 2.2 s for others | 2.8 s |
| two machines lost, and their copies repaired | **841 ms** | 1.3 s |

At a fifth of the size (`--scale 0.2`), an earlier commit ran alternately with release 0.1 on three seeds. Release 0.1 refused 1,821 to 1,962 of 4,900 viewers in an evening of five minutes (`--time-scale 0.16 --viewers 3000`), where 0.2 refused none. It refused viewers of an evening of 2,500, and 0.2 carried 5,000.

On a simulated clock (`audiences`), other skews and mixes, sessions of 40 minutes and a wrong popularity column bring no refusal. If sessions are that long and no player adapts, **17% are refused**.

## A warm peak
The emulated fleet runs on one machine, with 25,000 viewers at 80% load and prewarm on. About 6,800 warm titles are folded onto one, and the data is in memory. `peak --fold 1 --ramp 60s --duration 30s --data /dev/shm` ran alternately with 0.1 on three fresh seeds, with about 630 cold starts each.

| | goal | 0.2 | 0.1 |
|---|---|---|---|
| cold p99; p50 is 255 to 265 ms for both | ≤ 400 ms, and no worse than 0.1 | **416**, 336, **332** ms | 335, 341, 324 ms |
| warm p99 | ≤ 50 ms | **76**, 14, 14 ms | 14, 14, 10 ms |
| cores that wick used | | 23.2, 21.4, 21.0 | 20.2, 19.8, 18.6 |

Nobody was refused or stalled. In the first run the host withheld a tenth of the CPU, and **`wick check` failed 6,573 of 33,256 starts**, the ramp's included. The nodes need a tenth more CPU than in 0.1, largely because tiny segments travel between them as real ones do. The machine has little to spare: with `--ramp 20s` and the data on disk it was overrun, and cold starts took **over 10 s**.

`trouble --scale 0.2 --fold 1 --ramp 45s --duration 240s --data /dev/shm` adds each kind of trouble to a fifth of that peak. It ran twice, on one 8-core machine.

| trouble | the other viewers' slowest cold start; the goal is a p99 of 500 ms |
|---|---|
| 16 crawlers with HEAD, or with GET | 332 and 319 ms, or 491 and **509 ms** |
| 16 viewers who seek six times a second | 320 and 331 ms |
| 4 downloads with 128 connections each | 388 and 350 ms |
| both holders of a saved segment paused | 0.7 and 1.1 s. The segment itself came in 0.50 s, or 0.87 s when an election came first. |
| 1,371 cold starts in one instant, which were all answered in 2.8 s | 1.9 and 1.3 s, and some were turned away. In one run, **seven warm starts took up to 1.27 s**. |
