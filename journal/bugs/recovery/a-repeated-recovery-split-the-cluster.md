# A repeated recovery split the cluster

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** `wick recover` was interrupted and repeated at once. The best survivor was left in a history of its own, or the command said to give a survivor up.
- **Cause:** A recovery counted as begun only once a node was ready. Before that, a repeat branched a second history off the first.
- **Fix:** A node that has accepted a loss, or has a leader, accepts no other, and says so. The command then waits for that recovery, and knows that a ledger before the fork belongs to it.
- **Test:** `TestARecoveryFindsTheMembersAndTheBestLedger`.
- **Cost:** A repeat on a recovered cluster now exits 0.
