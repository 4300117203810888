# A recovery dropped a withdrawal that waited for its title

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A withdrawn title was replaced, and its old revision deleted, after the backup. After a recovery and an import it played. So did one whose withdrawal was still waiting for it when a second backup was made and restored.

**Cause.** A mark on a title's last known revision passed for the deletion of the whole title, which ends its restrictions. A restore also walked only the backup's titles.

**Fix.** From version 4, a restriction ends only with a deletion that was decided after it. Notes and restores carry those that wait. The first try covered only notes, and the original case still failed: a note that the backup has seen is skipped.

**Test.** `TestARestrictionWaitsForATitleWhoseOldRevisionsWereDeleted`, `TestABackupsRestrictionWaitsForTheRevisionThatFollowedIt` and `TestARestrictionThatWaitsForItsTitleComesOutOfABackup`.

**Cost.** A withdrawn title that only a backup's mark deleted may come back withdrawn from `--undelete`.

**Two more of its kind,** found by a review of that fix, by a model.

- A note's withdrawal was dropped if the surviving ledger had the title as deleted, though it had been undeleted since. It now waits for the next revision there too: `TestAWithdrawalAfterAnUndeletionOutlivesASurvivorsDeletion`. If the deletion was in fact the later, `--undelete` brings the title back withdrawn.
- The restore left out a restricted title if the disks had marked a later revision as deleted, since it had no current revision to restrict. Its revisions now go in with an edit that waits, in one step: `TestAWithdrawnRevisionWhoseSuccessorWasDeletedIsRestored`. That needs cluster version 4.
