# Repair: each node surveys its own disk

## The problem
When a host dies, about a quarter of all segments lose a copy. The ledger is ordered by title, not by holder, and at 200 million records nobody can keep a list of them in memory. The work has to be found, done and counted without hurting playback.

## Finding the work
| option | cost | verdict |
|---|---|---|
| The coordinator scans the ledger and hands out repairs | one scan, on the one node that has no CPU to spare; lost at each failover | not built |
| An index by holder in the ledger | two more writes for each record on every node, always, for a rare event | not built |
| Every node scans the ledger | 210 and 294 ms | kept for two cases, below |
| **Every node walks its own disk, and looks each copy up** | 121 and 90 ms | chosen |

The times are two runs of `go test -run xxx -bench Survey -cpu 2 ./internal/repair`: one node of 200, with 1 million records and 10,000 files, on a busy 32-core AMD EPYC VM.

I expected the walk to win a hundredfold, since it touches a hundredth of the records. It wins about twofold, because one lookup costs as much as scanning 40 records. Below about 80 nodes the scan would be quicker. The walk stays because it shrinks as the cluster grows, and because the sweep needs it anyway.

A walk can't see what is not on the disk. So a node scans the ledger when it has fewer copies than the ledger says it holds. One node also scans it when two holders are down, to find segments that have no live holder.

## Counting
Each short segment is counted by exactly one live node, so the coordinator only adds up. `TestOneLiveNodeCountsEachShortSegment` checks that over random failures. The exception is a segment that both holders have lost from their disks: neither knows of the other's loss.

## Sweeping safely
The plan was that a receipt expires at a log index, and that the sweep waits until the log has passed it. An idle log never does. Filling it with empty entries costs every node a sync for each. Drawing a new boot number voids the receipts of saves in progress too, and one of those may have a viewer waiting.

So a node appends one entry that voids its receipts up to a number, and issues higher ones from the moment it picks the copies to delete. A save of such a copy after that moment pardons it.

The first test raced claims against real sweeps. When surveys were made rarer it stopped meeting the race at all. Its replacement runs all 420 orders of two saves and a sweep, and fails if the void, the pardon or the higher number is taken out.

## Pacing
At first each node surveyed at once, on a quarter of a core. With 25 nodes a machine, one paused node took the cold p99 from 0.4 to 0.8 s for about 15 s when its grace ran out. Every node had learnt of it in the same instant. Surveys now start up to 10 ms a node apart, on about two cores between them, and speed up only if they prove long.

Moves are the other cost, because every node applies each one. That is why the limit of 1,000 a second is for the cluster and not for a node.

With those changes, 25 of 200 nodes were killed under 25,000 viewers, with 6 kB segments on one shared disk:

| seconds after | 4 | 8 | 36 | 44 | 52 | 61 | 69 | 77 | 89 |
|---|---|---|---|---|---|---|---|---|---|
| `under_replicated` | 7,168 | 23,910 | 23,864 | 19,467 | 11,769 | 4,218 | 448 | 43 | 0 |

On nine nodes profiled during the repair, applying moves took 6% of their CPU and surveys 3%. Other work had saturated the machine, so that run says nothing about start times.

## What that design got wrong
| fault | cause | now |
|---|---|---|
| With a million copies, `under_replicated` read 0 for 49 s, repair began at 92 s, and did 400 a second. | The count and the work both waited for a whole walk, at a share of a core, and moves had a fixed limit. | The count is the ledger's total of copies less those on live nodes, so it needs no walk. The walk hands each task over as it finds it. |
| After every ledger was lost, all copies were deleted 61 s after the titles came back. | "The title is known and the segment has no record" was taken for proof. It is proof only in the history in which the copy was written. | A note beside the copies names that history, and each title's plan. Copies from another history are kept, and recorded again if the plan is the same. Saves wait for that, or other bytes could win the segment. |
| A restored backup could name holders that no longer had a segment, and the true copies were swept as surplus. | The record was trusted about other nodes' disks. | A surplus copy goes only when both holders say that they have theirs. |
| A hung disk's copies counted as live for ever. | "Up" meant that the node reported. | A disk that has hung for 5 s is as good as down. |

The fixed limit on moves became a share of the log: after each batch of 512, a node rests three times as long as its commit took, for every live node. In `BenchmarkLoseAPartner` that is what I expect bounds tiny copies, though I did not profile it. Real ones are bound by a node writing one background copy at a time. In three alternating runs, one at a time gave 173, 136 and 182 MB/s, and four gave 335, 428 and 397. At first I kept one, because the same disk syncs the log and the viewers' copies, and four would take all of a slow disk's time. The choice was false: a node now takes four only while its last background write was brisk and no viewer's copy has come for a second. An idle disk is then repaired at its own pace, and a busy or slow one as before. [Performance](older-figures.md#storage-on-02) has the figures.
