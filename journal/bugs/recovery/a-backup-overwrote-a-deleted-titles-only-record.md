# A backup overwrote the only record of a deleted title's revision

- **Found by:** an independent test of an unreleased fix, by a model.
- **How it showed:** `wick ledger backup` replaced a file with a revision that a recovery had lost, since its title was deleted. An undeletion and a restore would have brought that revision back.
- **Cause:** [That fix](a-backup-was-refused-after-its-restore.md) dropped the refusal, when only its advice was wrong.
- **Fix:** The file is kept. The message names the title, and says to move the file away.
- **Test:** `TestWhatABackupLacksOfATitleThatStaysDeletedIsNamedApart`.
