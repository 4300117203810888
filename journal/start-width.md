# How many slots a start gets

A half on `w` slots takes `price × (0.2 + 0.8 / w)` and holds all `w`, so width buys time with slot time. Rather than fix a width, the queue gives a start the fewest slots that encode it within a target, and puts its halves on two nodes when one has too few.

Method: commit 5122994, where `EXPERIMENT` sets the option, and `go run ./benchmarks peak --nodes 30 --viewers 3750 --fold 1 --duration 130s --seed 1 --data /dev/shm`. That is emulated nodes of 10 slots at 80% load, with 383 cold starts. The five ran side by side, once.

| `EXPERIMENT` | target | cold p50 / p99 | 1080p p99 | slots in playback |
|---|---|---|---|---|
| none (kept) | 250 ms | 246 / 312 ms | 314 ms | 8.2% |
| `start-300` | 300 ms | 286 / 311 ms | 314 ms | 8.1% |
| `start-400` | 400 ms | 364 / 369 ms | 370 ms | 7.4% |
| `start-1000` | 1 s | 604 / 610 ms | 612 ms | 6.7% |
| `no-share`: both halves on one node | 250 ms | 245 / 369 ms | 369 ms | 7.7% |

Width is nearly free, because starts are under 2% of encodes: halving their time costs 1.5% of the fleet. The p99 is always the 1080p encode, which can't go below 300 ms, so a target under that moves only the median, and it does so for 0.1% of the slots.

One node of 10 slots gives each half five, or 360 ms. At 200 nodes on a real disk, the rest of a start adds some 60 ms at p99, so the goal of 400 ms needs the second node.

`start-1000` was meant to show one slot a half, but 1080p just missed that target and got two.

On three nodes of eight slots, a 1080p start under load gets four slots a half on one node. That encode took 500 ms on the measuring machine, and is why that tier missed its goal of 500 ms. I did not measure sharing there.
