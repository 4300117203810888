# A takedown forgot the loan of a node that had stopped

- **Found by:** a review of an earlier fix, by a model.
- **How it showed:** In simulated time, a takedown returned at once although the cache could go by a stopped node's answer for 2 s more.
- **Cause:** Only the process that had answered the cache knew of its loan, and it gave its whole lease back as it stopped.
- **Fix:** It leaves the rest of its loan with the leader. A node with a `--trusted-proxy` also starts as if it had just lent, since its last process may have been killed.
- **Test:** `TestATakedownWaitsForTheLoanOfANodeThatHasStopped`, `TestATakedownWaitsForTheLoanOfAProcessThatWasKilled`.
- **Cost:** Behind a proxy, a takedown waits until 2.25 s after any node's start.
