# A good backup never restored

- **Found by:** a review of the code, by a model, which then showed it on real processes.
- **How it showed:** Every restore failed with "there is no such title", if a withdrawn title with a deleted middle revision lay at the end of a batch of 500.
- **Cause:** The restore walked revisions in order of id. A revision's restriction could go in one batch, and the current revision, which alone can take it, in the next.
- **Fix:** All revisions of a title and its restrictions go in one command.
- **Test:** `TestATitleIsRestoredWhereverABatchEnds`.
- **Cost:** None.
