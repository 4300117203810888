# A node whose ledger stood still counted as a sound holder

**Found by** an independent test of the core, by a model.

**How it showed.** With one node's log on a full, hung or read-only disk, `wick remove` of it never ended. Segments that it shared with a dead node stayed at one copy, and as the keeper it gave 10 for an `under_replicated` of 48.

**Cause.** Only a holder acts for its segments, by its own ledger. The others counted it out only if its disk of copies hung.

**Fix.** A node that lags, and has applied nothing for 10 s in which a coordinator heard it, reports its disk as stalled. The rules for a hung disk then hold: it gets no work or copies, is not the keeper, and is replaced after the grace. Lag alone would not do, since it also grows on every node during an outage, and on starved ones that still get on.

**Test.** `TestOnlyALedgerThatStopsWhileTheClusterGoesOnStandsStill` and `TestANodeWhoseLedgerStandsStillIsDrainedByTheOthers`. Their wiring was checked only by the finder's script.

**Cost.** Such a node encodes nothing, and the count is wrong for the first 12 s. One that takes over 40 s to copy a whole ledger has its copies replaced. Its removal waits 30 s for a sweep that does not come, and leaves a lost folder. Repair encodes a segment again whose last copy is there, though viewers can still read that.
