# A deleted title returned with a revision that the deletion never saw

- **Found by:** a review of the journal, by a model.
- **How it showed:** After a whole deletion, a backup of a lost ledger brought the title back withdrawn, and a release played it.
- **Cause:** A tombstone names one revision, and the backup had another.
- **Fix:** While a deletion from the ledger's own log stands, a merge takes none of the title's revisions. Where the deletion is the backup's, or the two share no log, the title is withdrawn as before, and the status now names it. See [what a recovery lost](../../what-a-recovery-lost.md).
- **Test:** `TestADeletedTitleDoesNotReturnWithARevisionThatTheDeletionNeverSaw`, `TestRandomLossesAndMergesAgreeWithTheOracle`.
- **Cost:** To get such a revision back, undelete the title and restore again.
