# A lookup was of the old revision

- **Found by:** an independent check of a record of clients' requests, by a model.
- **How it showed:** Just after a replacement, a node that lagged said `saved: false`, or gave the old revision's hash.
- **Cause:** It resolved the id before its barrier, and took none if it had a record.
- **Fix:** The barrier comes first.
- **Test:** `TestALookupJustAfterAReplacementIsOfTheNewRevision`.
- **Cost:** Each lookup takes a barrier. Without a majority, that of a saved segment waits 2.5 s.
