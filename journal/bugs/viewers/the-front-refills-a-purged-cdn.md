# The front refills a purged CDN

- **Found by:** an independent review of the design, on the running system, by a model.
- **How it showed:** The shipped nginx served a title for a second after `title.withdrawn`, and after the command had returned, with a year's `max-age`.
- **Cause:** It goes by a node's permission for up to 2 s, and takedowns waited only for the nodes.
- **Fix:** A node notes when the cache last asked it, and reports what is left of that time as it confirms a takedown. Commands and webhooks wait that out. A node whose lease is about to end turns the cache's requests back. A fixed wait would have slowed every cluster, and to ask a node at every hit would have undone the cache.
- **Test:** `TestTheCacheServesNothingOnceAWithdrawalHasReturned`, `TestATakedownWaitsUntilNoCacheGoesByAnEarlierAnswer`.
- **Cost:** Behind a cache that is in use, a takedown takes 2.25 s. A node forgets the time when it stops, so a gap of under 2 s remains if the cache has lately asked only a node that has stopped since. `TestATakedownWaitsForTheLoanOfANodeThatHasStopped` shows that. Nodes of earlier releases report no time.
