# The front picks a node without a lease

- **Found by:** an independent test of the viewers' side, by a model.
- **How it showed:** Without a majority, 2 to 6 of 30 saved segments got 503 through the front, though one node had its lease and served them all.
- **Cause:** When no node was ready, the front took any that answered, also one that had long been cut off.
- **Fix:** `/readyz` says in a header whether the node has a lease, and the front prefers those that do. To have the others hand requests back would have ended their wait for a lease when no node has one.
- **Test:** `TestWithoutAMajorityTheFrontPrefersANodeThatHasALease`.
- **Cost:** `haproxy.cfg` lists the nodes a third time, and checks each four more times a second.
