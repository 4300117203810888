# Pruning dropped the last copies of segments that could not be made again

**Found by** an independent test of storage, by a model, before pruning was released.

**How it showed.** In three ways, `wick catalog prune` reported success, and saved segments then answered 500 for good:
- The master had been deleted from its bucket.
- The master's second half was damaged. The status even called the title broken.
- The second of two subtitle files had been deleted.

**Cause.** One trial encode stood for too much. It read only the blocks of one segment, and might find those in a node's cache. And tracks shared a trial if they had the same kind and master, which sidecars do.

**Fix.** Each track has its own trial. Each file is then read whole from its store, past the caches, and held to its digest. A broken track is passed over, by the ledger too, in case it breaks meanwhile.

**Rejected.** A private cache for the trial mends only the first case. Trusting an unchanged size, time and `ETag` would save the read, but misses rot, and the copies are the only other place that has the bytes.

**Cost.** A title's files are read once when it is pruned, as at its import, and there is a trial for every rung in place of one for all. The trials come first, so a title whose file is gone costs no read. One that is damaged is read up to the damage at every pass.

**Tests.** `TestATitleKeepsItsCopiesUnlessItsStoreHasTheWholeFile`, `TestATitleKeepsItsCopiesWhicheverTrackCannotBeMade`, `TestABrokenTitleKeepsItsCopies`.
