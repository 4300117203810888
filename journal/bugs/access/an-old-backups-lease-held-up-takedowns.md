# An old backup's lease held up takedowns

- **Found by:** an independent test of an unreleased fix, by a model.
- **How it showed:** A healthy cluster, once recovered, restored a backup from before its lease was shortened. Takedowns then waited for the old length.
- **Cause:** Any backup from before the recovery was taken for news of a lost lease.
- **Fix:** A backup or a disk counts only if the ledger has not been through its decisions, in its own log or by a merge. Whatever came later had the same lease, or had outwaited it. The note is therefore made before the merge. A disk of an earlier release keeps no lease, so once one has been merged, only the ledger's own log excuses a backup. A lease from after a recovery no longer counts for the nodes that it gave up.
- **Test:** `TestALeaseThatIsKnownToHaveBeenShortenedHoldsUpNoTakedown`, `TestALeaseFromAfterARecoveryIsNotThatOfTheNodesThatItGaveUp`, `TestALeaseThatIsLengthenedJustAfterARecoveryIsNotThatOfGivenUpNodes`.
