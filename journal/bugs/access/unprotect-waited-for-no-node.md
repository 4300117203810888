# `unprotect` waited for no node

- **Found by:** an independent check of clients' records against the promises, by a model.
- **How it showed:** `wick catalog unprotect` returned in 0.1 s. A node that was cut off played the encrypted URLs for 29 s more, and offered them to a new viewer.
- **Cause:** The route was thought of as one that opens a title, and so was not marked as a takedown. But it ends URLs too.
- **Twins:** A promotion deletes the revisions that were staged before, and so does an import that gives a new ladder to the live revision of a staged title. Their previews played on. A removed track was still offered to new viewers.
- **Fix:** All four wait for every lease and cache. The removal of a node does not: no lease covers a certificate, and the old signing keys have a day's grace anyway.
- **What nearly went wrong:** Takedowns pass over headers that they don't know, since they put nothing on air. These do, so they still refuse such a header.
- **Test:** `TestWhateverTakesSomethingAwayWaitsForEveryNode` has one table of all such requests, and `TestEveryChangeIsKnownToWaitOrToEndNoAccess` fails for a new route until it is judged. Also `TestAnImportThatDeletesAStagedRevisionWaitsForEveryNode` and `TestEncryptedURLsEndBehindACutOnceUnprotectHasReturned`.
- **Cost:** Those commands take 2.25 s behind the cache, and up to a read lease just after a node has failed.
