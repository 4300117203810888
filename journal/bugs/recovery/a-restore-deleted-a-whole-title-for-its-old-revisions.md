# A restore deleted a whole title for its old revisions

- **Found by:** an independent check of recoveries, by a model.
- **How it showed:** The surviving ledger had missed a replacement and `--old-revisions`. The restore deleted the new cut too, and exited with 0.
- **Cause:** A mark on the survivor's current revision was passed on as a deletion of the whole title, which reaches every revision that a disk remembers. The disks' own notes went the same way.
- **Fix:** A restore adds revisions before it passes marks on. From cluster version 4 a deletion can name the current revision alone. Before that, a title is withdrawn unless the marks name all of it.
- **Test:** `TestADeletionReachesOnlyTheRevisionsThatItNamed`.
- **Cost:** A field in the log, in version 4.
