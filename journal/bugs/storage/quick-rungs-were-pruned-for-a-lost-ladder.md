# Quick rungs were pruned for a prepared ladder that was out of reach

**Found by** an independent test of storage, by a model, from reading.

**Cause.** Pruning took a prepared ladder for whole if every segment had a record. Origins offer it only while each also has a copy within reach, and otherwise send new viewers to the quick rungs, which would then be cold.

**Fix.** Pruning asks what the origin asks.

**Test.** `TestQuickRungsStayWhileNewViewersCannotHaveThePreparedLadder`.
