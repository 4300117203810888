# A node on a full disk could not start

- **Found by:** a review, by a model.
- **How it showed:** The node panicked at every start, so its copies were out of reach.
- **Cause:** Pebble writes a new manifest as it opens, and panics if it can't.
- **Fix:** With under 1 MiB free, the ledger reads its tables from the disk and keeps all changes in memory. It tells the log that none of them is durable. The node restarts itself once 8 MiB are free.
- **Test:** `TestALedgerOpensAndWorksOnAFullDisk`.
- **Cost:** Memory for those changes, and one restart.
- **Rejected by reasoning:** A file of ballast frees room once, and whatever filled the disk takes that too.
