# A node in doubt gives its status to a revoked token

**Found by** a model, which left a test that is expected to fail.

**How it shows.** A node that has started or woken without a majority, or that lags, lists its members, titles' counts and faults to a token that was revoked meanwhile. It gives no media, and makes no change.

**Cause.** The manual promises status without a majority, when an operator needs it most. But only a current ledger can say whether a token is good. Such a node can't keep both promises.

**What was tried.** Status in doubt went only to the cluster file's holder, and a token got 503. That was undone. It took a released promise from every script and from the page, in each outage and on a node that is split off, to keep a few counts from a revoked token.

**Why no fix is possible.** Take a node that is stopped, and started again out of reach of the rest. In one run the token was revoked meanwhile, and in another it was not. The node has the same disk, hears nothing in both, and gets the same request, so it gives the same answer. The manual requires the status in the second run. Waiting does not help, since the outage can outlast any wait, and neither do tokens that expire, for the same reason. A node that lags is in the same position until the revocation reaches it. Only dropping one promise would end this, so no second attempt was made.

**Test.** `TestANodeInDoubtGivesNoStatusToARevokedToken`.
