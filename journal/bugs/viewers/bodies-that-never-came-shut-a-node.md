# Bodies that never came shut a node

- **Found by:** an independent test of viewers, fronts and the API, by a model.
- **How it showed:** 210 unsigned requests with a `Content-Length` and no body kept viewers out of a node of 200 connections for 59 s.
- **Cause:** A connection counted as busy once its header was in, and net/http waits for an unread body even to refuse.
- **Fix:** It counts as idle until a handler reads the body, which only the API does, and only for a good token.
- **Test:** `TestSlowClientsGiveUpTheirPlace`, `TestAnUploadThatIsBeingReadKeepsItsPlace`.
- **Cost:** None.
