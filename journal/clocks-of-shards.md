# The clocks of shards

## The problem
A run on 14 machines [reported P1 broken 17 times](starts-in-overload.md): one machine had got a segment, and a node then told another that it was unsaved. The reports that were read lay within 35 ms. Each shard counts time from `--start-at` by its own clock, and the check compared those times as if they were one clock's. A margin of 100 ms was tried and taken out again, since it would hide a real stale answer of that size, and says nothing of clocks that are further apart.

## The options
| option | a wrong clock | a stale answer between two shards |
|---|---|---|
| a margin | false breaches past the margin | hidden within it |
| compare only within a shard | harmless | never found, unless that shard had the segment too |
| shards ask each other for the time | measured | found, but shards would need listeners and each other's addresses |
| shards read the same nodes' clocks (chosen) | measured | found, unless it lies within the uncertainty |

The other three were reasoned about and not built. Every reply has a `Date`, so the chosen way works against any release, and needs nothing of the nodes.

## How it works
A `Date` has whole seconds. But it says that the node's clock was in that second at some moment between the request and the reply, which bounds the offset on both sides. Each shard aims its next request at the moment where the second most likely turns, and so halves the bounds with each reading. Bounds widen by 1 ms for each second of their age, which is the most that Linux steers two clocks apart.

Two things use the readings.

- A shard begins when the median of three nodes' clocks shows the start time. It moves only by as much as the readings prove, so clocks that agree stay as they are. Stated faults, and all the other checks, thereby get nearly one clock.
- The check of stale lookups has no slack, so it uses the bounds themselves. A lookup that surely came after another shard's reply is a breach. One whose order is open is `UNDECIDED`. Within a shard, one clock decides as before.

The check now trusts one thing that nodes say: that a node shows all shards the same clock. If a clock is set during the run, its readings contradict each other for 30 s on either side, and the other two nodes decide.

## Figures
Three shards and 12 emulated nodes ran on loopback, on a shared machine with a load average of up to 200 on 32 cores. Their offsets were known to within 9 to 11 ms, in three runs. They all had one clock, so wrong ones were tried only in tests: `TestTheTrueOrderDecidesWhetherALookupWasStale` draws offsets of up to 5 s and drifts of up to 500 in a million, and `TestAShardBeginsByTheNodesClocks` has nodes that are 2.3 s and an hour behind.

Records from before this change have no readings. Between their shards, a lookup that looks stale is `UNDECIDED`, so the cause of those 17 reports stays unproven.
