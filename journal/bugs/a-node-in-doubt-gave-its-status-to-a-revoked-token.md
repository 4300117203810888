# A node in doubt gave its status to a revoked token

**Found by** a model, which left a test that was expected to fail.

**How it showed.** Only in a test. A node that had started or woken without a majority, or that lagged, listed its members, titles' counts and faults to a token that had been revoked meanwhile.

**Cause.** Status was exempt from the wait for a current ledger, since an operator needs it most in an outage. But only the ledger can say whether a token is good.

**Fix.** The exemption goes by the caller and not by the route. The cluster file's holder needs no token's word, and still gets the status. A token waits, and then gets 503, as on every other route.

**Test.** `TestANodeInDoubtGivesNoStatusToARevokedToken`, `TestANodeThatStartsOrWakesWithoutAMajorityServesNothing`.

**Cost.** In an outage, the page and `wick status --token` work only at nodes that kept running. Elsewhere it takes `--cluster`.
