# Runtime settings for 200 nodes on one machine

## The problem
Go sizes each process for the whole machine. With 200 nodes on 32 cores that is 6,400 schedulers, and the guess was that their spinning and their caches would dominate both the idle budget (2 cores in all, 100 MB a node) and the cost under load.

All figures are from a 32-core AMD EPYC VM that ran other work throughout.

## Idle
`wick up --nodes 200 --slots 10 --burn 0.002 --bytes-scale 0.005 --prewarm off`, then an import of 40,000 titles, 8 s of rest, and 10 s measured from `/proc`. The variants alternated; each cell gives two runs.

| threads a follower | ready after | import | cores in all | of which the coordinator | median RSS | OS threads |
|---|---|---|---|---|---|---|
| **2** | 3.4, 3.1 s | 1.6, 1.6 s | 1.78, 1.78 | 0.41, 0.40 | 41, 41 MB | 3,108, 3,075 |
| 32 | 3.8, 3.0 s | 1.9, 1.6 s | 1.96, 1.92 | 0.43, 0.43 | 43, 43 MB | 3,908, 3,888 |

## Under load
`go run ./benchmarks peak --nodes 40 --viewers 5000 --load 0.5 --ramp 20s --duration 20s --fold 1 --data /dev/shm --seed 1` on 24 of the cores, which gives a node the fleet's 125 viewers. Two rounds, in the order of the rows.

| threads, `GOGC` | nodes' cores | warm p99 | median MB a node at the end | cores busy on the machine |
|---|---|---|---|---|
| **2, 100** | 2.16, 2.89 | 23, 4 ms | 124, 125 | 30, 16 |
| 32, 100 | 2.60, 3.10 | 8, 6 ms | 131, 123 | 25, 18 |
| 2, 300 | 2.79, 2.83 | 5, 3 ms | 160, 160 | 12, 18 |

## Choice
`wick up` gives each node its share of the cores and at least 2, through `--procs`, so that `argv` carries it. A node takes all cores while it is the coordinator, whose work alone grows with the cluster. The collector keeps its defaults.

The guess was mostly wrong. The limit saves 8% when idle and 7% in the quiet round under load, and hardly any memory. The other work on the machine moved the figures more than either setting did: in the first round the nodes used *less* CPU on a busier machine, probably because late wake-ups find more to do at once. A higher `GOGC` bought nothing that stands out from that noise, for 35 MB a node.

One doubt remains: the 23 ms tail came with 2 threads, though also with the busiest machine.
