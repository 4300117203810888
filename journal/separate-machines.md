# What only separate machines could show

## The questions
1. **Does real video scale beyond one machine?** The capacity of real video was measured on 24 cores that share a page cache and a loopback, with 1080p H.264 alone. Unknown are the viewers that 128 cores carry when a tenth of the titles is 4K and a tenth ProRes, the cold starts at 80% of that, and whether every promise holds when a machine is lost. The smallest cluster for this is sixteen machines of 8 cores, and one for the viewers.
2. **Do 64 members and 1,000 workers carry 125,000 viewers?** `bench/leader` has only three real voters, and moves no bytes. On 32 cores, 200 nodes and 25,000 viewers already starve the load generator.
3. **Does the first evening hold on 200 nodes, and through the loss of 99?** It takes half an hour, and 32 cores are too few for it. Twelve machines of 8 cores should do.

All figures below are single runs on virtual machines whose hosts were shared.

## Real video on 128 cores
The 600 titles are links to four-minute loops of a few clips, with a tone for sound. Every machine had its own copy, in the page cache. Prewarm was off, and each trial began from a copy of the imported cluster. The import took 182 s, and 344 s the second time, when it ended with one machine working and fifteen idle.

[The figures of version 9](version-9-figures.md#real-video-on-sixteen-machines) have the later runs. These are of commit 6687f80e.

| viewers | bitrate | stalls | turned away |
|---|---|---|---|
| 75, and the coordinator's machine freezes | 83% | 0.01% | none |
| 93 | 66% | 0.30% | none, but a 4K seek took 3.1 s |
| 162 | 15% | 0.72% | 3 |
| 188 | 13% | 0.50% | 7, and a start took 4.0 s |

Cold starts took 524 ms at p50 and 997 at p99 from 1080p H.264, where the goal is 800. They took 598 and 713 ms from ProRes, and 1,359 and 2,317 from 4K.

So about 80 viewers keep the floors of quality, which is 0.6 a core, against 1.25 for 1080p masters alone on one machine. The guess of 170 for the first trial was far too high, and both losses therefore came at nearly the full load, and not at 80% of it.

## 64 members and 1,000 workers
Ten machines ran 100 workers each. They had all joined 1.6 s after their start, with no `wick-encoder` to test. The time until each had taken work was not measured. The audience rose towards 125,000 in six minutes, on 200,000 titles.

| run | what happened |
|---|---|
| four members a machine, at real prices and with audio | It was fine up to about 40,000 viewers. Then came 28 leaders in 50 s, and 1,791 detours around paths that were alive. Since then a jury waits longer for each further leader, and [a starved node waits longer for its peers](short-of-cpu.md). |
| the same with the standard stand-in, and a lease for each segment | Nobody was refused up to about 78,000 viewers. Then the queue's goroutine was full, and the coordinator lost office. |
| two members a machine, with leases of runs, at commit fb5afb73 | Nobody was refused up to about 120,000 viewers, or 66,000 requests a second. Then the coordinator lost office, and the epoch went from 3 to 9 in 45 s. One generator of eight counted 48,891 replies of 503 to those watching. |

| viewers in that last run | the coordinator's cores | its queue is busy | cold p50, on one generator |
|---|---|---|---|
| 56,000 | 2.5 | 45% | 480 ms |
| 84,000 | 2.9 | 62% | 540 ms |
| 118,000 | 3.1 | 93% | 550 to 810 ms |

The queue is nearly three times as busy as in `bench/leader`, although half of the starts were cold here and the cores are slower. The generators ran up to a second late, which is in those times. A premiere of 15,000 came during the elections, and that generator's share of it all missed. The coordinator that took over after a kill at 425 s kept office, also when half of the workers were killed, and turned some new viewers away.

## The first evening
[The figures of version 9](version-9-figures.md#25000-viewers) have the second run. The first squeezed the rise into 7 minutes, on ten machines of 8 cores, with earlier admission.

| | first run | second run |
|---|---|---|
| refused and stalled before the loss | none | none |
| cold p50 and p99 | 388, 735 ms | 293, 781 ms |
| viewers who gave up after 4 s, before the loss | 265 | none |
| stalls after the loss | 2.8% | 6.8% |
| viewers lost | 3,533 | 5,131 |
| late starts and seeks | 19 | 3,167 |
| 503s to those watching | 2 | 98,490 |
| coordinators after the loss | 2 | 4 |

In the second run one machine's host withheld 55% of its CPU time, and fifty more machines were started within a minute of the loss, which was a mistake. At least two coordinators stepped down within 7 s because no majority answered. With 101 of 200 alive, that takes only one slow node, and a new leader can't do better. Each new one must then learn of all viewers again. A leader of a bare majority should probably wait longer. That is untried, and so is a run of 0.3 on the same machines.

The queue's goroutine was 29% busy over the evening and 67% at most, where 0.3's was 20% at most. A profile of the simulated evening at full size shows no one cause: nearly half is in taking requests, and a third of that in booking their viewers.
