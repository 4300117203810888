# A test of the bench ended before its second segment

**Found by** CI, in `TestAdaptingViewersStepDownFromASlowRendition`, on a busy machine.

**How it showed.** The record had one segment, and the test needs the one after the first slow one.

**Cause.** The test. Two segments took 4 s of a run of 6 s, which left too little for a process that shares its cores with every other package.

**Fix.** The run lasts 20 s. What it asserts of those two segments is unchanged.

**Cost.** None.
