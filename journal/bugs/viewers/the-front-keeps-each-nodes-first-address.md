# The front keeps each node's first address

- **Found by:** an independent test of the connectors, by a model.
- **How it showed:** After each member had come back at a new address, the shipped HAProxy gave 503 for good. It did not start while one name was gone.
- **Cause:** The file had no `resolvers` and no `init-addr`.
- **Fix:** It has both. A node keeps its address while DNS itself fails.
- **Test:** `TestTheFrontStartsWhileANodesNameIsGone`. The move to a new address was checked with a DNS server and network namespaces, and has no test here.
- **A second try:** The first fix dropped a name that DNS denies after 30 s, such as one from `/etc/hosts`. An independent test found every viewer refused. Such a node now keeps its address, which was checked with a DNS server that denies everything.
- **Cost:** HAProxy can hold an address for 24 days at most. After so long without a reload, it drops a name that DNS denies.
