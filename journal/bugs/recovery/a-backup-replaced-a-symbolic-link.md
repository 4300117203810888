# A backup replaced a symbolic link

- **Found by:** an independent test of backups, by a model.
- **How it showed:** The link became a file, and its target kept the old backup.
- **Cause:** The new file was renamed onto the link.
- **Fix:** Links are followed first, also to a file that does not exist yet.
- **Test:** `TestABackupGoesWhereItsLinksLead`.
- **Cost:** None.
