# Small copies of a deleted title stayed in the packs

**Found by** an independent test of storage, by a model.

**How it showed.** `delete --wait` said that the last copy was gone, and 135 whole copies were left.

**Cause.** A save that came after the purge was written and then only forgotten. A pack that failed one `stat` was dropped from the list for good. A purge skipped a pack with an append in flight.

**Fix.** A write looks for the deletion first, under a lock for which the eraser waits. Surveys and erasures take up packs that they don't know. A purge waits for appends, and one bad folder no longer ends an erasure.

**Test.** `TestALateSaveOfADeletedTitleLeavesNoByte` and `TestADeletionReachesAPackThatWasAway`.

**Cost.** None measured.

A folder that is away during the deletion looks like an emptied disk. Its copies are erased when it returns, which is after `--wait` has ended.
