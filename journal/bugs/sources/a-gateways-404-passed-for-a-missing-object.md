# A gateway's 404 passed for a missing object

- **Found by:** a reading of the code by a model, confirmed by the test.
- **How it showed:** A search of the archive skipped a listed object whose `HEAD` gave 404, and reported no failure, so a restore left out its record. A read of an archived segment took the same 404 for its loss.
- **Cause:** The answer to a `HEAD` has no body that could show who gave it. And the S3 client makes up the code `NoSuchKey` for any 404 that is not XML, so the first attempt at a fix, a `GET` that checked the code, changed nothing.
- **Fix:** An object is missing only if a `GET` brings the store's own XML. Any other 404 is a failure, which is tried again.
- **Test:** `TestAListedObjectIsPassedOverOnlyOnTheStoresWord` and `TestAnObjectIsLostOnlyIfEveryFolderSaysSo`.
