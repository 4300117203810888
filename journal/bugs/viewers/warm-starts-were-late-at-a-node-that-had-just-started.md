# Warm starts were late, and not refused, at a node that had just started

- **Found by:** an independent check of a record of clients' requests, by a model.
- **How it showed:** During `wick restart` with 80 ms between nodes, 7 of 1,216 warm starts took 1.06 to 1.84 s. After a crash, one waited 2.5 s for its refusal.
- **Cause:** The node asked its ledger whether a start was warm as the request came, while the log was still being replayed. It did not count the time for which a request lay in its socket. A lease that came just in time left none for the read. And after a crash it used the cold deadline.
- **Fix:** It looks at the ledger after 0.9 s, however it was started, and dates a start by the kernel's record of its socket. A warm start that a restart has held up is refused at 0.9 s if its read is not done.
- **Test:** `TestAWarmStartIsAnsweredInTimeThoughTheLedgerIsStillReplayed`, `TestAWarmStartIsAnsweredInTimeThoughItsLeaseLeavesNoneForTheRead`, `TestAStartsTimeInItsSocketCountsAfterARestart` and `TestAWarmStartAfterAPowerCutIsAnsweredInASecond`. In one run of three nodes with four rolling restarts, the slowest of 725 warm starts took 0.89 s.
- **Cost:** Starts that came late are now refused: 17 in that run.
- **Still open:** A node can't know of a segment that was saved while it was down, and gives its start the cold deadline.
