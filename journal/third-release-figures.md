# Figures of release 0.3 that later runs have replaced

## The first evening, on 0.3
The fleet starts with nothing saved. The audience grows to 25,000 in 20 minutes and holds for 10, which offers about 160% of the slots. Half of the viewers adapt like hls.js, and half like Shaka. A quarter give up any request after 4 s. This is one emulated run on fourteen 8-core machines, with the scheduler of commit b0c298f. [Release 0.2's run](second-release-figures.md) had another seed.

```sh
wick init m1 … m14 --nodes-per-host 15 --public --burn 0.001 --bytes-scale 0.005  # then cut the file to 200
go run ./bench/benchmarks long-evening --cluster wick.cluster --host m1 --seed 43 --start-at UNIX --keep runs  # on each
go run ./bench/benchmarks report long-evening runs/*.rec
```

| | goal | measured |
|---|---|---|
| 59,995 cold starts and seeks | p99 ≤ 400 ms | 226 / 331 ms, and at most 1,074 |
| 119,571 warm ones | none over 1 s | 11 / 63 ms, and at most 233 |
| refusals and stalls | none; < 0.1% | none |
| the longest wait of any request | 3 s | 1.7 s |
| viewers with every rendition, last 20 minutes | half | 55.6% |
| bitrate over that wanted, last 20 minutes | 68% | 73.5% |

The queue's goroutine was 20% busy in its busiest 10 s. These then came one after another, at the peak. Nobody stalled until the last.

| at the peak | cold p99, and the slowest | the queue's busiest 10 s | result |
|---|---|---|---|
| an import of 40,000 titles, which took 7 s | 351 and 399 ms | 14% | Nobody was refused or late. |
| a premiere of 3,000, and a 30 s pause of the coordinator | 612 and 869 ms | 16% | Likewise, and all of the crowd got every rendition. |
| 25% packet loss on the coordinator | 567 and 885 ms | 18% | Nobody was refused or late. **Two requests waited up to 3.9 s.** |
| 6,857 cold starts at once | 1.4 and 2.2 s, for others | 45% | 6,588 played and 269 were turned away, all within 2.5 s. |
| 99 nodes killed, the coordinator among them | **5.4 and 7.9 s** | 50% | **P3 and P5 were broken.** |

The survivors' slots were 99% busy within 10 s, but those who were watching needed more. In the next minute:

- **51 of 2,107 admitted starts and 60 of 2,339 seeks were late**, and 3,036 new viewers were turned away.
- Requests waited for up to 16 s. Viewers **stalled for 2.2%** of their time, and **3,012 who give up after 4 s were lost**.
- After 40 s the new coordinator was replaced too, for a reason that is not known. **10,090 requests of viewers who were watching got 503.**

A run with seed 42 squeezed the rise into 9 minutes, and shortened ladders later than 0.3 does. It had no second election and no such 503, but 21 late seeks. The fleet has not run after prewarm has saved every opening, nor at 1,000 nodes, for which one queue is [unlikely to do](inbox.md#on-the-fleet).

`audiences --scale 0.2 --seed 1` runs the scheduler on a simulated clock. Other skews, mixes and players, sessions of 40 minutes and a wrong popularity column bring no refusal. Twice the viewers bring 4.7%.
