# A node in doubt gives its status to a revoked token

**Found by** a model, which left a test that is expected to fail.

**How it shows.** A node that has started or woken without a majority, or that lags, lists its members, titles' counts and faults to a token that was revoked meanwhile. It gives no media, and makes no change.

**Cause.** The manual promises status without a majority, when an operator needs it most. But only a current ledger can say whether a token is good. Such a node can't keep both promises.

**What was tried.** Status in doubt went only to the cluster file's holder, and a token got 503. That was undone. It took a released promise from every script and from the page, in each outage and on a node that is split off, to keep a few counts from a revoked token.

**Test.** `TestANodeInDoubtGivesNoStatusToARevokedToken`.
