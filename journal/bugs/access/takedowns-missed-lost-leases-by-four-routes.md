# Takedowns missed a lost lease by four routes

- **Found by:** an independent test of an unreleased fix, by a model, and then by listing the orders of recoveries, restores and takedowns.
- **How it showed:** A takedown returned while a node that was cut off still had a long lease. The ledgers had gone back to snapshots and had a length of their own, or a second recovery followed the first, or the silent member was removed before the restore, or the restore came while the takedown waited.
- **Cause:** The note of a lost lease was only a length, stored under one history. Who might hold it was guessed from the present members.
- **Fix:** The note lists the nodes. It outlasts its history, and backups and disks carry it. The coordinator strikes off each node that asks for a new lease, and the rest when the length has passed. A takedown waits again if the note grew meanwhile. A rise of the lease waits for the disks too.
- **Test:** `TestALostLeaseCountsWhateverLengthTheLedgerHas`, `TestALostLeaseOutlastsASecondRecovery`, `TestALostLeaseCountsForAMemberThatWasRemovedSince`, `TestATakedownThatIsUnderWayOutwaitsALeaseThatARestoreShows`.
- **Later:** If only a backup knew the length, a takedown that ended before its restore could not allow for it. Such a takedown [now fails](../../doubts-of-a-recovery.md).
