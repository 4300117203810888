# A panic in a read of the ledger ended each coordinator

- **Found by:** a reading of the code, by a model.
- **How it showed:** Only with a planted panic. The coordinator reads a title's plan and records for each request, outside package `contain`. Origins restate their requests to its successor, which would have ended too.
- **Cause:** These reads were taken for part of the inbox's state, which a panic may leave half changed. But they come before the inbox takes its lock, and change nothing.
- **Fix:** The inbox gets a ledger whose reads fail in place of panicking. It already passes over a segment that it can't read. To contain the whole message would have dropped other viewers' requests with it.
- **A twin:** `Ledger.Saved` held the log's lock, and `each` a cursor, with no `defer`. A panic that a handler or prewarm survived would have stopped that node's log, or hung its close.
- **Test:** `TestARequestForATitleThatMakesTheLedgerPanicEndsNoCoordinator`, `TestAReadThatPanicsKeepsNoLockAndNoCursor`.
- **Left so, [on purpose](../../stated-limits.md):** A panic in the queue costs an election. One in applying a command, or in a goroutine of the archive's upkeep, ends its node.
