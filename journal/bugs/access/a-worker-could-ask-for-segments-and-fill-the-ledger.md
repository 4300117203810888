# A worker could ask for segments and fill the ledger

- **Found by:** a reading of the code by a model, confirmed by the test.
- **How it showed:** The coordinator took a worker's demand for an origin's. A member recorded a flaw of any length, for a title that did not exist.
- **Cause:** Demand shares a channel with workers' reports. Flaws were written for a node's own encoders, and nothing checked them.
- **Fix:** A worker's demand is dropped. A flaw must name a known title, and is cut at 400 bytes. The list of suspects was thought to have the same fault, but takes only tracks that play. A worker may still name any real title, since it may have worked on any.
- **Test:** `TestOnlyAMemberAsksForSegments` and `TestAWorkerCanNotFillTheLedgerWithFlaws`.
