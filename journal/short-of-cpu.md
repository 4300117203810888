# What feeds on itself when CPU is short

## The problem
With 200 emulated nodes on 32 cores, starts took seconds once the machine was full, and it did not recover while the load lasted. In one run of `peak` at commit 159e7b4a, on a host that also withheld a quarter of the CPU, the nodes took 21.7 cores while they answered only 1,300 requests a second.

## Finding it
A profile of 24 nodes with CPU to spare was flat, as [before](peak-cpu.md). So 80 nodes and 3,500 viewers were put on four cores of a busy machine. That showed two things.

1. **The load generator starves.** It is one process among 80, and got 0.4 cores. Most of a start's time was then its own queue, so such figures say little about wick.
2. **With the nodes at a lower priority than the generator, they collapse by themselves.** TLS handshakes took 30% of their CPU, and dialling about 10% more. Every peer seemed silent, so each node probed many. A probe gives a handshake 100 ms, so it found dead paths everywhere. Each detour closes the connections of the path before it, and tries a handshake every 150 ms.

## What each change gained
These are single runs of `peak --nodes 80 --slots 4 --viewers 3500 --fold 1 --ramp 30s --duration 15s`, with the nodes at nice 10. The machine is overloaded on purpose, so starts are late in all of them.

| | handshakes' share of the CPU | starts missed | the last 10 s |
|---|---|---|---|
| before | 30% | 1,147 | no cold start played |
| a node that finds its own timers late waits longer for peers | 14% | 4 | cold p50 611 ms |
| and TLS sessions are resumed | 10% | 11 | cold p50 429 ms |

The measure is the node's own lateness, and not the time that its peers take. That time is also long between two sites, where a dead path must still be found quickly. So the rule does not help when the network is full and the CPU is not.

## Less work in the first place
| change | gain |
|---|---|
| Polling loops wake on the clock's ticks, and so together. | An idle node went from 12.0 to 10.5 ms of CPU a second, and from 369 to 312 context switches. That includes the next row. |
| Read leases are renewed at the same moments. Each takes a round to a majority. | By calculation, 2 rounds in 2 s with 200 nodes, where there were up to 100. |
| A viewer of a wholly saved title polls for its cap every 20 s. | Polls were about 45% of the requests at the warm peak. |
| While a commit is under way, the next one for a start waits up to five times as long. | Not measured alone. With 200 nodes it bounds a slow log at about 25 entries a second, where it had up to 125. |

## Not done
- Every 30 s a node tests `wick-encoder` and any `ffmpeg`, which takes 0.8 s of CPU. That is five cores for 200 nodes on one machine, and 0.3% of a real node. The benchmarks above had neither program.
- A hedge that loses closes its connection, since HTTP/1.1 can't cancel a request.
