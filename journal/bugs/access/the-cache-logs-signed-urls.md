# The cache logs signed URLs

- **Found by:** an independent test that followed the manual, by a model.
- **How it showed:** Debian's nginx logs held whole signed URLs, which play for whoever reads them.
- **Cause:** The shipped server block inherited both logs.
- **Fix:** It turns both off for its requests. Errors of nginx as a whole are still logged.
- **Test:** `TestTheCacheLogsNoSignature`.
- **Cost:** No log has the cache's hits, or its failures to write a file.
