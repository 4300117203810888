# A test of room raced the spreading of copies

**Found by** CI, in `TestPrewarmLeavesRoomToLoseTheLargestHost`. With `-steal 0.3` on two cores, it failed 1 run of 8.

**How it showed.** `wick check` said that P1 was broken: a segment had both holders on one host.

**Cause.** The test. While the largest host is away, the smallest has no room for a copy of everything, so repair puts both copies of the rest on the third: 57 segments in a calm run. It moves them once the lost host is back. The test gave that 3 s, which nothing promises.

**Fix.** The test waits until no segment has both copies on one host. It passed 9 runs of 9, with a quarter of the time stolen and three runs on four cores. `TestCopiesArePartedWithin3SecondsOfAHostsReturn` holds the 3 s on simulated time, for 60 segments beside viewers. There the slowest of 80 runs took 1.1 s.

**What failed.** In 66066d81 the test only waited, and passed 20 runs of 20. That was undone, since a move that took a minute would have passed every test.
