# On tight disks, a lost segment was encoded over and over

**Found by** an independent test of the core, by a model.

**How it showed.** Nine segments were encoded 134 times in 45 s, and never stored.

**Cause.** Only playback's share was free, so every disk refused the copy, and the queue tried again at once.

**Fix.** The title rests for a time that doubles, as for a source that is away. A viewer's request still makes and stores the segment.

**Test.** `TestALostSegmentThatNoDiskTakesIsEncodedEverLessOften`.

**Cost.** Once there is room again, the repair may come as much later as the wait has lasted, up to 10 minutes.

Letting repair store it in playback's share was weighed, and left: that room is what keeps viewers playing.
