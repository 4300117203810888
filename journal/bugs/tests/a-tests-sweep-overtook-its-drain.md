# A test's sweep overtook its drain

**Found by** a run of `TestADrainEndsWhicheverDisksAreLostAndNoHashIs`. One of its seeds then failed 4 times in about 10,000.

**How it showed.** A drain had not ended after 20 s of simulated time. The node logged "bad copies" for move after move.

**Cause.** The test. A node rests for a random time before it commits its moves, up to 1 s among five nodes. The test swept unrecorded copies after 0.2 s, so most moves found their new copies voided. A real node sweeps after a minute, and rests for 30 s at most.

**Fix.** None. In 8c784e16 the test swept after 2 s. That seed then passed 6,040 times, with no voided move, and the drain took 2 s at most. It was undone, since the test would then miss a bug in which a sweep races a move. So it can still fail, as [the manual](../../../docs/design/testing.md#tests-that-can-fail-by-chance) says.
