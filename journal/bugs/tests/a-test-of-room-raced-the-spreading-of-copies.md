# A test of room raced the spreading of copies

**Found by** CI, in `TestPrewarmLeavesRoomToLoseTheLargestHost`. With `-steal 0.3` on two cores, it failed 1 run of 8.

**How it showed.** `wick check` said that P1 was broken: a segment had both holders on one host.

**Cause.** The test. While the largest host is away, the smallest has no room for a copy of everything, so repair puts both copies of the rest on the third: 57 segments in a calm run. It moves them once the lost host is back. The test gave that 3 s, which nothing promises.

**Fix.** None. So the test can still fail on a busy machine, as [the manual](../../../docs/design/testing.md#tests-that-can-fail-by-chance) says. Repair is paced on purpose: it looks every 0.5 s, and rests for up to 1 s before it commits.

**What failed.**
- In 66066d81 the test waited until no segment had both copies on one host, and passed 20 runs of 20. That was undone, since a move that took a minute would have passed.
- It waited again, and `TestCopiesArePartedWithin3SecondsOfAHostsReturn` held the 3 s on simulated time, where the slowest of 80 runs took 1.1 s. That test stays. But a review undid the wait, since simulated time has neither tight disks nor any cost of computing.
