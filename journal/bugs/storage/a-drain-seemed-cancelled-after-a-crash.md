# A drain seemed cancelled after a crash

- **Found by:** an independent test of operators' commands under faults, by a model.
- **How it showed:** Every node was killed during a drain, and started again. `wick drain` said that the drain was cancelled, while the node stayed drained.
- **Cause:** The command believed the cluster's status, which a node gives from its own ledger even while it replays its log.
- **Fix:** Before it says so, the command has its node catch up, and asks again.
- **Test:** `TestOnlyANodeThatHasCaughtUpCanSayThatADrainWasCancelled`.
- **Not done:** ignoring the status of any node that is unready. One that is degraded stays so, and the command would never see a true cancellation.
