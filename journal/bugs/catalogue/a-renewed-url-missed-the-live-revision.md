# A renewed URL missed the live revision while another was staged

- **Found by:** an independent test of imports from signed URLs, by a model.
- **How it showed:** A title's own master was staged under a fresh signature, with new cues. A later import renewed the URL in time, and said "1 updated". When the first signature expired, live viewers got 503.
- **Cause:** An aired file is kept away from a staged delivery, which may yet be erased. The two signatures made two records of one file, and the renewal was taken to be about the staged one alone.
- **Fix:** An import that does not stage, and changes only a URL's query or password, reaches every revision. The exception is a query that shares a part with the staged master's which the live one lacks, such as `file=2`. Known signatures don't count for that.
- **Test:** `TestARenewedURLReachesTheLiveRevisionThoughAnotherIsStaged` and `TestARenewedURLReachesTheLiveRevisionThoughItsRowMakesARevision`. `TestTheRenewalOfAStagedCopyLeavesTheLiveFileThatAQueryChooses` guards the exception.
- **Wrong guess:** The first fix compared whole queries, less the known signatures. A tester renewed `?file=2&token=b`, and the live revision moved onto the staged copy. It also left out rows that make a revision. The second compared only parts, and missed a live `?version=1` beside a staged URL without it. `TestTheRenewalOfAStagedCopyLeavesTheLiveFileThatOnlyItsQueryPins` shows that, and both comparisons are now made.
- **What is left:** `?file=3` and `?token=3` look alike, and only the operator knows which is meant. wick takes a new value for a renewal, and the staged one's value for the staged file.
- **Option that was not taken:** letting the staging itself move the live revision to its new signature. A preview's URL may be good for only an hour, and staging must change nothing for viewers.
