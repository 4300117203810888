# One bad disk stopped all imports

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** In a cluster that was ever recovered, imports failed while one node could not write.
- **Cause:** After each restart, the first import asked every node to compare its note of deletions with the ledger, and to write it.
- **Fix:** The nodes are asked only before a recovery ends, and a note that can't be written is no failure.
- **Test:** `TestADraftObeysOnlyTheClusterFileAndDestroysNothing`, `TestADiskThatTakesNoNoteStillGivesItsDeletions`.
- **Cost:** None.
