# A lossy node held up other nodes' starts

- **Found by:** CI, in `TestCoordinatorThatHalfWorks/lossy`. The causes come from a model's traces of the slowest starts in about 200 runs.
- **How it showed:** A cold start at a healthy node got 503 after 2.6 s, though the coordinator had given way in 0.6 s. In one run of a hundred, a healthy node turned unready.
- **Causes:** Four delays, which could add up.

| cause | it cost | fix |
|---|---|---|
| The lossy node reported often enough to stay usable, and was the emptiest. It encoded a start and could not save it, which counted as stuck only after 1 s. | 1.5 s | A start's save is stuck after 400 ms, and a start is hedged when its worker misses a report. Such a worker, and the last coordinator, count as 500 ms slower for 5 s. |
| A new coordinator took a restated start for a fresh one. In a busy cluster that gets the fewest slots that meet a deadline of 2.5 s, and so did its hedge. | 0.7 s | A start that was restated or hedged gets its share of the slots. |
| A new coordinator's call could overtake the news of its election. The origin then restated its waits to the old one, or to nobody. A worker's first report went the same way. | 1.1 s, in any failover | For a second, `wire.Addressee` takes the caller's word. |
| With two of four jurors' links stalled and two sound, there was no verdict and no election. | up to 0.5 s without a coordinator | Half of the jury suffices once a juror has waited 600 ms. |

- **Tests:** `doubt_test.go` in `dispatch/queue`, `TestAStartsSaveIsStuckAsSoonAsAPartWouldBe`, `TestWaitsAreRestatedToACoordinatorWhoseCallOvertakesItsElection` and `TestALeaderThatHalfOfItsJuryCannotReachGivesWay`. `TestWhatHoldsAStartUp` now expects a dead worker's start to be hedged 200 ms sooner.
- **Cost:** More hedges where disks or links are slow, within the same budget. A five-node cluster whose detours take over 600 ms may hold one needless election.
- **Figures:** Four clusters at once on eight cores. Afterwards 45 runs of that test and 15 of `TestFollowerThatLosesPackets` all passed. The slowest of 1,200 cold starts took 1.38 s, and no healthy node went more than 0.92 s without a coordinator, of the 1.3 s allowed. Before, the slowest of 280 took 1.88 s, beside other work. While other work filled the cores, runs failed both before and after.
- **Wrong guess:** that a copy or a detour between healthy nodes went through the lossy one. No trace of a slow start showed that.
- **Left:** On starved cores the jurors are slow to each other too, so the verdict comes late and a node can still turn unready. The lossy node's own starts are as before.
- **A regression, partly mended:** An independent test of the core, by a model, put two followers of five behind a link that lost 25 to 40% of its packets. As half of the jury they ousted a sound coordinator once in 70 to 100 s, in 5 of 6 runs, and in none of 6 before this fix. Half of the jury now counts only if it is not all on one host, or is on the leader's (`TestTwoJurorsOnOneLossyHostOustNoSoundLeader`). Where each node has a host of its own, as in `TestCoordinatorThatHalfWorks`, nothing changes.
- **What is left of it:** Two hosts behind one lossy link still oust a sound leader (`TestTwoJurorsBehindOneLossyLinkOustNoSoundLeader`). Their pings show the same as in `TestALeaderThatHalfOfItsJuryCannotReachGivesWay`, where the leader must go, so no rule that decides by 600 ms passes both. No attempt was made to judge by a longer history. A needless election costs about a second, and the old bug refused starts.
- **On the way:** The new timing led two of the simulation's 3,000 seeds to old mistakes. A gate that was given several events at once could both cancel a task and start it, which no real worker does to it (`TestATaskThatEndsBeforeItsPaceIsTakenGetsNone`). And the referee took a start that waited in line for one that had its slot, because an attempt 12 s earlier had had one.

What is called open above was taken up later: see [health.md](../../health.md).
