# An upgraded node waited for the end of its own upgrade

**Found by** `TestAClusterInMidUpgradeTakesOnlyWhatCannotWait`, in one of its two runs.

**How it showed.** The second node of a rolling upgrade never became ready, and `wick restart` stopped there. Its log said that it could not merge what its disk remembered, since the cluster was being upgraded.

**Cause.** 0.4's list of deleted revisions has no place in any log, so a node merged its old notes even into the ledger that had written them. A note does not say when a token was created, so the merge found the same token under a later stamp, and wanted to record that. The gate refused it. It took a deleted title and a title token, both already in the notes.

**Fix.** A list whose deletions the ledger all has needs no merge. The upgrade tests now create their token early enough for the notes to have it.

**Test.** `TestOldDeletionsAreNotMergedIntoALedgerThatHasThem`.
