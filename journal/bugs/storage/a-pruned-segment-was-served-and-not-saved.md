# A pruned segment was served as a saved one, and was not saved again

**Found by** an independent test of storage, by a model. It looked like a fault of the node's memory cache, which was a wrong guess: nothing reads that without a record.

**Cause.** The queue remembers for up to 24 s the records that it has had saved, since a read of the ledger may be older. It answered with those after a pruning too. The bytes were right.

**Fix.** A pruning has the queue forget them.

**Test.** `TestASegmentThatIsPrunedJustAfterItsSaveIsSavedAgainByItsNextViewer`.
