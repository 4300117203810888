# The shipped front refused a large cookie

- **Found by:** an independent test of clients, by a model.
- **How it showed:** A request with a cookie of 9 KB got 400, though the manual allows 16 KiB of headers.
- **Cause:** By default nginx takes 8 KiB in one header, and HAProxy about 15 KiB in all.
- **Fix:** Both have buffers of 20 KiB.
- **Test:** `TestTheFrontTakesHeadersAsLargeAsANodeDoes`.
- **Cost:** HAProxy's buffers take a quarter more memory.
