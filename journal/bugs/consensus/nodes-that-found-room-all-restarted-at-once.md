# Nodes that found room all restarted at once

- **Found by:** an independent check of a record of clients' requests, by a model.
- **How it showed:** Three nodes had started on one full disk. When room came back, all restarted within 2 s, and viewers who were watching got 503 for about 6 s.
- **Cause:** [That restart](../storage/a-node-on-a-full-disk-could-not-start.md) did not ask the cluster for leave, as `wick restart` does.
- **Fix:** It asks, for up to a minute. A bare majority never gives leave, and the ledger can't stay in memory for ever, so the node then restarts all the same.
- **Test:** `TestNodesThatStartedOnAFullDiskRestartInTurn`.
- **Cost:** The ledger stays in memory for up to a minute longer.
