# One slow transfer held up eviction

**Found by** an independent study of unsteady tests, by a model. In `TestACatalogueFiveTimesTheDisks`, 14 of 955 rounds of eviction took over 2 s, on disks that have about 6 s of slack.

**Cause.** A round waited for its slowest transfer before the next could begin. So did the sweep, which reads each object again before it deletes a copy, and so did writing through. One request that the bucket answered late thus kept a node from freeing any room, for up to 5 s a request. The usual trigger, two holders that upload one object, had been removed before. The wait had not.

**Fix.** All three run their transfers through `manyAtOnce`. Once only a quarter of a batch is left, it waits for twice as long as its slowest transfer has taken, and for at least 0.5 s. It then goes on without the rest. Their results are dropped, so their copies stay, and a later batch takes them up.

| option | verdict |
|---|---|
| Cancel the stragglers. | No. An upload with no answer delays a deletion by 16 minutes, on a store without conditional writes. |
| Let rounds overlap. | Not built. It would not help the sweep, of which a node can run only one at a time. |
| Give a transfer a fixed time. | No. On a slow link all of them are slow, and none would ever end. |

**Test.** `TestABatchOfTransfersWaitsForNoStraggler`. Without the rule its batch takes 4 s in place of 0.6 s.

**Cost.** A straggler's object is read twice. A batch of under four transfers still waits for all of them.

**Left.** `TestACatalogueFiveTimesTheDisks` then ran twice on four cores, with all its processes stopped for a quarter of the time. One run passed. In the other a compiler took the same cores for the 8 s before a power cut. Sweeps came every 2.6 s in place of 1.2 s, the disks ran full, and two newcomers were refused for lack of room. Eviction that is short of CPU can still fall behind disks with 6 s of slack.
