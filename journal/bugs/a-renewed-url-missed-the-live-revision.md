# A renewed URL missed the live revision while another was staged

- **Found by:** an independent test of imports from signed URLs, by a model.
- **How it showed:** A title's own master was staged under a fresh signature, with new cues. A later import renewed the URL in time, and said "1 updated". When the first signature expired, live viewers got 503.
- **Cause:** An aired file is kept away from a staged delivery, which may yet be erased. The two signatures made two records of one file, and the renewal was taken to be about the staged one alone.
- **Fix:** An ordinary import that changes only a URL's query or password reaches every revision. The exception is a query that leads to the staged master and not to the live one, as `?file=2` may.
- **Test:** `TestARenewedURLReachesTheLiveRevisionThoughAnotherIsStaged`. `TestTheRenewalOfAStagedCopyLeavesTheLiveFileThatAQueryChooses` guards the exception.
- **Option that was not taken:** letting the staging itself move the live revision to its new signature. A preview's URL may be good for only an hour, and staging must change nothing for viewers.
