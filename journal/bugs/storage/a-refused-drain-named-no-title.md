# A refused drain named no title

- **Found by:** an independent test of recovery, by a model.
- **How it showed:** A node with copies of a lost `--reencode` could not be drained, and the refusal did not say which title to restore or delete.
- **Cause:** A node's note said only that it had such copies.
- **Fix:** The note names the first five titles. The drain is still refused: see [what a recovery lost](../../what-a-recovery-lost.md).
- **Test:** `TestANodeWhoseCopiesHaveNoRecordsYetGoesOnlyByForce`, `TestALostRevisionHoldsUpNoDrainOnceItsTitleIsBack`.
- **Cost:** None.
