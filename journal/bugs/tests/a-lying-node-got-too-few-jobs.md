# A test's lying node got too few jobs to be found out

**Found by** CI, in `TestNodeThatMakesOtherBytesIsFoundOut`. With a quarter of the time stolen and three runs on four cores, it failed 2 runs of 9.

**How it showed.** The node whose encoder made other bytes had no fault.

**Cause.** The test. A node is taken out of service after wrong results for two titles. The test lost nine segments at once, and counted on the liar getting two of the jobs. It got none in one run, and one in the other.

**Fix.** The burst stays, with its checks of every hash. Then the cluster restarts, and each segment is lost and asked of the liar in turn. A lone rebuild goes to its origin, and the fault must show as soon as two results were wrong. No run of 15 failed.

**Wrong guess.** The liar seemed only to be still testing its encoder after the restart. With the copies deleted once the cluster had settled, 2 runs of 15 still failed, each with one wrong result. The likely reason is that an origin's own attempts at a burst fill its slots, so the leases go elsewhere.

**Cost.** The test takes about 7 s longer.
