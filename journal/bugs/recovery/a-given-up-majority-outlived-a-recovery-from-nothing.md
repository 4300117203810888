# A given-up majority outlived a recovery from nothing

**Found by** an independent test of an earlier fix, by a model.

**How it showed.** Two of five nodes were recovered on empty folders, or twice. The other three came back, heard of that, and served a withdrawn title.

**Cause.** They yielded only to a history that named theirs as its parent.

**Fix.** A founding comes before every recovery. So a node in a founding's history stops when a recovered one that has a leader tells it that it was removed. At first any recovered node's word would do. An independent test of the fix, by a model, then stopped a sound cluster with one node of an abandoned recovery.

**Test.** `TestAMajorityThatWasGivenUpStopsThoughTheRecoveryKeptNoLedger` and `TestOneNodeOfAnAbandonedRecoveryStopsNobody`.

**Cost.** If a majority of an abandoned recovery starts again, it stops the cluster that went on.

## Two recoveries that share no ledger
They had no order, so a given-up majority that had once been recovered itself ran on. If each yielded to the other, a forgotten node could stop the live cluster.

**Fix.** A recovery has a number: the Unix time, or one above its parent's if that is higher. A node stops when a history with a leader and a higher number tells it that it was removed. A counter alone would not do, since a recovery from nothing would begin at one again.

**Test.** `TestAMajorityThatWasGivenUpStopsThoughItWasOnceRecoveredItself`.

**Cost.** This trusts a clock, which no other order in wick does. If the clock of a recovery from nothing is behind the last recovery's time, the old majority runs on as before. It can also stop the new cluster, if it had removed those ids.

**What no fix reaches.** Nodes hear nothing once the secret or all the addresses have changed. Such a majority has the bytes of a sound cluster after a power cut, and that one must start.
