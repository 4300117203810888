# Detours were missing or flapped

- **Found by:** a check of clients' records, by a model.
- **How it showed:** On two hosts, one broken link took a node out for good. At a round trip of 80 ms, the two ends swapped go-betweens every 0.4 s.
- **Cause:** Go-betweens came only from third hosts. And a node moved to whichever one a late answer named, though its own worked.
- **Fix:** With no third host left, the two ends' hosts are asked. A node keeps its detour if the other end answers and its go-between still reaches it.
- **Test:** `TestADetourNeedsNoThirdHost`, `TestTheEndsOfALinkKeepDifferentGoBetweens`.
- **Cost:** A go-between that hangs is left about 250 ms later.
