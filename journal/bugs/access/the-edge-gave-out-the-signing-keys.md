# The edge function gave out the signing keys

**Found by** an independent test of clients and connectors, by a model.

**How it showed.** `GET /s/%65dge.x/rules` at the edge, with no token and no signature, gave every signing key's secret. A URL that was signed with one played.

**Cause.** The function kept viewers out of `/s/edge.` by the escaped path, and a node reads the decoded one. That alone would have been harmless, but the function added its token to every request that it forwarded, also to a URL that a viewer had chosen.

**Fix.** The token goes only to URLs that the function has built itself. A viewer's own URL gets the header with a value that is no token, which still makes its reply uncacheable.

Comparing the decoded path would have ended this spelling. It would have left any other on which the function, a proxy and a node disagree.

**Test.** `TestTheEdgeGivesNoViewerItsRulesUnderAnotherSpelling`.
