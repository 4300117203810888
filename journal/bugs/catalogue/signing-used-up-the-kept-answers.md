# Signing used up the kept answers

- **Found by:** a reading of the code by a model, confirmed by the test.
- **How it showed:** Each `POST /sign` or `POST /place` with an `Idempotency-Key` added an entry to the log. The ledger keeps a fixed number of answers, so a busy shop pushed out those of real changes.
- **Cause:** Every request but a GET counted as a change.
- **Fix:** Those two routes ignore the key.
- **Test:** `TestARequestThatChangesNothingUsesUpNoKey`.
- **Cost:** A repeated `POST /sign` may get a URL with a later expiry.
