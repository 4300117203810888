# The copies on a dead disk counted as sound for 28 s

**Found by** an independent test of storage, by a model.

**How it showed.** `under_replicated` stayed 0, though the node reported a failing disk.

**Cause.** Only a read flags a copy, and the scrubber rests for 30 s between passes.

**Fix.** Its rest ends when the disk begins to fail.

**Test.** `TestADeadDiskIsCountedWithoutWaitingForTheScrubber`.

**Cost.** None measured.

An idle disk is still probed only every 10 s.
