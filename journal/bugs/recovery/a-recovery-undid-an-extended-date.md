# A recovery undid an extended date

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** A licence was extended after the backup. After a recovery the title had its old date, and had expired.
- **Cause:** A disk's note had values and no order, so the stricter date always won.
- **Fix:** The note says when each date was decided. At the end of a recovery, if one note follows all others, its date replaces one that it shows to be earlier in the same log, in the backup or in the surviving ledger.
- **Test:** `TestADateThatWasMovedAfterTheBackupStaysWhereItWasPut`, `TestANoteLiftsNoDateThatItDidNotKnowOf`, `TestADateThatWasExtendedAfterTheBackupOutlastsARecovery`.
- **Cost:** About 20 bytes in the note for each title that has had a date. A release after the backup is still lost, as the manual says: the title stays withdrawn.
