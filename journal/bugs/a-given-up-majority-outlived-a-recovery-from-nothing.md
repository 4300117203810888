# A given-up majority outlived a recovery from nothing

**Found by** an independent test of an earlier fix, by a model.

**How it showed.** Two of five nodes were recovered on empty folders, or twice. The other three came back, heard of that, and served a withdrawn title.

**Cause.** They yielded only to a history that named theirs as its parent.

**Fix.** A founding comes before every recovery. So a node in a founding's history stops when a recovered one that has a leader tells it that it was removed. At first any recovered node's word would do. An independent test of the fix, by a model, then stopped a sound cluster with one node of an abandoned recovery.

**Test.** `TestAMajorityThatWasGivenUpStopsThoughTheRecoveryKeptNoLedger` and `TestOneNodeOfAnAbandonedRecoveryStopsNobody`.

**Cost.** If a majority of an abandoned recovery starts again, it stops the cluster that went on.

**Still open.** Two recoveries that share no ledger have no order: `TestAMajorityThatWasGivenUpStopsThoughItWasOnceRecoveredItself`. If each yielded to the other, a forgotten node could stop the live cluster. Nodes also hear nothing once the secret or all the addresses have changed.
