# A removal passed for another machine's

- **Found by:** an independent test of recoveries, by a model.
- **How it showed:** n4 joined, and the folders got snapshots. A recovery from no ledger went on without n4, which was then removed by force. When the ledgers went back to the snapshots, n4 was a member again, though every disk and a backup had the removal.
- **Cause:** The [fix that spares later members](../recovery/a-late-disk-removed-new-machines.md) ignores a revocation whose source lacks the name of the member's join. But a recovery lost that name unless the member's own disk took part, and each disk then took the ledger's names in place of its own.
- **Fix:** A merge keeps the names that its source has and the ledger lacks, as joins that are only heard of. Disks and backups carry them on. A source that has no name for an id, but has heard of the member's join, is no stranger to it.
- **Options that lost:** Filing such a name under its id would have an old disk say which machine has the id now, and a wrong guess would spare a removed machine. Addresses miss a machine that joins again. The order of stamps would do, but a ledger keeps no stamp for a join.
- **Test:** `TestARemovalHitsAMemberWhoseJoinARecoveryHadLost`. `TestARemovalSparesAMemberThoughItsSourceHadHeardOfAnotherWithThatID` guards the other side.
- **Cost:** One setting for each lost join. Older programs ignore it.
- **Still open:** If the recovery had no disk or backup with the name, or ran before this fix, the removal looks exactly like that of an earlier machine (`TestARemovalHitsAMemberWhoseJoinNothingHadKept`).

**Ended** when [a removal came to name its machine](../../revocations.md#machines). The rest of this page is about the design before.
