# The front keeps each node's first address

- **Found by:** an independent test of the connectors, by a model.
- **How it showed:** After each member had come back at a new address, the shipped HAProxy gave 503 for good. It did not start while one name was gone.
- **Cause:** The file had no `resolvers` and no `init-addr`.
- **Fix:** It has both. A node keeps its address while DNS itself fails.
- **Test:** `TestTheFrontStartsWhileANodesNameIsGone`. The move to a new address was checked with a DNS server and network namespaces, and has no test here.
- **Cost:** HAProxy's resolver has no search list, so a short name that DNS denies is dropped after 30 s.
