# Nodes that remembered takedowns founded a new cluster

- **Found by:** a review of the code, by a model.
- **How it showed:** Every ledger was lost while no node held a copy, as when all is evicted. With no `founded` file, the nodes founded a new cluster, and wrote over their notes of withdrawals, dates and revocations.
- **Cause:** Only a copy counted as a trace of an earlier cluster.
- **Fix:** So does a note of a restriction, a credential, a deletion or a revision that was served. Such nodes wait for `wick recover`.
- **Test:** `TestANodeThatRemembersAWithdrawalFoundsNoCluster`.
- **Cost:** To start afresh, an operator must empty `segments/` even if it has no copies.
