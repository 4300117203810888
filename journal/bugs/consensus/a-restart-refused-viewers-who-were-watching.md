# A restart refused viewers who were watching

- **Found by:** an independent check of a record of clients' requests, by a model.
- **How it showed:** During `wick restart`, with 80 ms between the nodes, 11 of 134 requests got 503.
- **Cause:** A request that is handed over keeps up to 2 s of its age, and no request waited for the read lease beyond 2.5 s. A new process needs about 2 s to get one at that distance. And a process that had its lease, but no answer to a heartbeat yet, took the majority for lost.
- **Fix:** For 15 s after a restart in place, only a request that shows itself to be a start is refused for want of a lease. A process that has never heard a coordinator listens for 1.5 s before it refuses a viewer who is watching.
- **Test:** `TestOnlyAStartIsRefusedWhileARestartedNodeGetsItsLease` and `TestARestartedNodeListensBeforeItRefusesAWatcherThatItInherited`.
- **Cost:** A seek without CMCD waits too. If the node is cut off just as it restarts, its viewers are sent elsewhere after 15 s, and not 2.5 s.
- **Still open:** A warm start waits for the lease too, and so can take over 1 s.
