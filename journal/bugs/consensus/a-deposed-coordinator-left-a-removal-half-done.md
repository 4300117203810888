# A deposed coordinator left a removal half done

**Found by** an independent test of recorded leads, by a model.

**How it showed.** The coordinator died after it had marked a node for removal. The node stayed a member, and was never ready again.

**Cause.** The next coordinator finished only the removals of members whose ids were revoked.

**Fix.** It also removes a marked member that has no copy and can be spared. If it can't, and the node has been up for 20 s, it takes the mark back.

**Test.** `TestTheMarkOfADeposedCoordinatorLeadsToARemovalOrIsTakenBack`.

**Cost.** None.
