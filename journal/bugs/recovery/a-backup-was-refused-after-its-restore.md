# A backup was refused after its restore

- **Found by:** an independent test of an unreleased fix, by a model.
- **How it showed:** `wick ledger backup` would not overwrite a file with a lost revision of a deleted title, and asked for a restore, which changed nothing. The restore said that the backup had deleted the title.
- **Cause:** A restore [leaves such a revision out](../catalogue/a-deleted-title-returned-with-an-unseen-revision.md), but the check before overwriting still counted its segments.
- **Fix:** The check passes over the titles that a restore would leave deleted, and the restore names them on a line of their own.
- **Test:** `TestWhatABackupLacksOfATitleThatStaysDeletedIsNamedApart`.
- **Cost:** At first [it overwrote too much](a-backup-overwrote-a-deleted-titles-only-record.md).
