# A restore brought a deleted title back

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** A title was deleted after a recovery. A late restore added a later revision, which played. Another cluster's backup replaced a film in the same way.
- **Cause:** A restore asked only whether that very revision had a mark, or other media.
- **Fix:** A deletion of the whole title that came after the two ledgers parted covers the backup's revisions too. If the order is unknown, the title returns withdrawn. Another cluster's backup is refused if it would replace media that it does not have.
- **Test:** `TestALateBackupBringsNoDeletedTitleBackUnderALaterRevision`, `TestAnotherClustersBackupReplacesNoFilm`.
- **Cost:** None.
