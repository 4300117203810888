# A lost revision could not be deleted

- **Found by:** independent tests of recovery and of the archive, by a model.
- **How it showed:** After a recovery, `delete --old-revisions --wait` said that the last copy was gone while the bucket kept a master. No node with copies of a lost `--reencode` could be drained, and the refusal named no title.
- **Cause:** The command deleted revisions by number, and a lost one has none.
- **Fix:** From cluster version 8 it also deletes the title's lost revisions, whose tracks the nodes then find. A refused drain names the titles. See [what a recovery lost](../what-a-recovery-lost.md).
- **Test:** `TestDeletingOldRevisionsErasesOneThatOnlyTheArchiveKnows`, `TestALostRevisionHoldsUpNoDrainOnceItsTitleIsBack`, `TestLostRevisionsAreDeletedOnlyIfNoBackupCanPutThemBackOnAir`.
- **Cost:** The command may cost each disk one more walk, and each folder of the archive a listing for each title.
