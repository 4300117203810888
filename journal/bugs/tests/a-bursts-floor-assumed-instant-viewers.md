# A burst's floor assumed that its viewers take no time

**Found by** a study of tests that fail now and then, by a model, in `TestBurstOf120ColdStarts`.

**How it showed.** The admitted viewers played less than the 70 s of work that the slots have time for.

**Cause.** The test. Admission takes a viewer's way from the playlist to the segment off its time, twice. The test's viewers share the machine, so their way grows on a busy one. With 150 ms added to it, 7 runs of 8 played 68 to 69.5 s.

**Fix.** None. For a while the test took twice the measured mean way off its floor, and then no run of 8 failed. That was undone after a review. The way includes the node's time for the media playlist, so a slow node lowered its own floor: with 300 ms planted there, 57 s of work passed. So the test can still fail, as [the manual](../../../docs/design/testing.md#tests-that-can-fail-by-chance) says.

**How likely that is.** With a quarter of the time stolen and three runs on four cores, 12 runs of 12 played 75 s or more. With six runs and more stolen, 15 of 18 failed, but 13 of those because an admitted viewer got no segment. One played 55 s, which its way does not explain. Such a machine misses any deadline.
