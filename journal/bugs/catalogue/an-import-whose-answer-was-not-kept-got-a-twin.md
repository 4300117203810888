# An import whose answer was not kept got a twin

- **Found by:** a reading of the code by a model, confirmed by the test.
- **How it showed:** A `POST /imports` and its repeat under one key both ran. A client that heard only the second id could not cancel the first import.
- **Cause:** The import started even if the ledger had failed to keep its answer.
- **Fix:** It starts only once the ledger has its answer. Until then the client gets 503, and the node keeps trying. If a repeat's answer gets in first, it never starts.
- **Test:** `TestAnImportWhoseAnswerCouldNotBeKeptGetsNoTwin`.
