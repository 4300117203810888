# A test's sweep overtook its drain

**Found by** a run of `TestADrainEndsWhicheverDisksAreLostAndNoHashIs`. One of its seeds then failed 4 times in about 10,000.

**How it showed.** A drain had not ended after 20 s of simulated time. The node logged "bad copies" for move after move.

**Cause.** Two limits of repair had to agree, and nothing tied them. A node rests for a random time before it commits its moves, up to 1 s among five nodes and 30 s at most. A copy that has no record after `SweepAfter`, a minute, is swept, and its move is refused. The test sets that to 0.2 s, so 9 to 25 entries in each run found their new copies voided. Now and then one segment lost that draw for 20 s on end.

**Fix.** The longest rest is half of `SweepAfter`. For a real node that is 30 s, as before.

**Tests.** The test keeps its seeds and limits, and also requires that no sweep overtakes a move. That failed 3 runs of 3 before the fix. `TestADrainEndsThoughSweepsOvertakeItsMoves` holds the entries back for up to 1 s during the first 5 s, and requires that the race happens.

**What failed.** In 8c784e16 the test swept after 2 s. That was undone, since no test then had a sweep race a move.

**Left.** A node that is short of room sweeps after 1 s, which a first rest among more than five nodes can outlast. Its move is then made again. No harm from that was seen.

**A twin, and a design that lost.** `TestCopiesThatShareAZoneArePartedAndNoOthersMove` failed in the same way, once in about 750 runs. In 9193a6c7 a round that had been overtaken took its next rest before it copied, and then committed at once. That test then passed 1,118 times, and the design also covers the case that is left. But it needs state between rounds, for a retry that does no harm. Its first form drew a new rest after an empty batch, and so failed once in 34 runs.
