# Waiting viewers starved a restarted node

**Found by** an independent test under load, by a model.

**How it showed.** `wick restart` met 3,000 viewers at a node with 10,000 edits to replay. The node took 16 to 19 s to be ready, and nearly all of them got 503. With the viewers elsewhere it took 1.6 s.

**Cause.** Each waiting request searched the ledger every 5 ms, to see whether it had the disk's takedowns yet. That took the CPU from the replay. The wait for a read lease polled in the same way.

**Fix.** One of the waiters polls, and the others sleep behind it. The same restart now takes 1.7 s, and no viewer waits over 0.7 s.

**Test.** `TestManyWaitersPollLikeOneAndEachKeepsItsDeadline`.
