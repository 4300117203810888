# A sweep deleted the one good copy beside two rotten ones

**Found by** a review of the fixes to repair, by a model.

**How it showed.** Only in a test. Both holders' copies had a flipped bit that no read had met, and a third node deleted its spare.

**Cause.** The holders were asked only for sizes.

**Fix.** Each holder reads its copy from the disk and checks the hash. That can take long, so the question about sizes follows it. A holder that finds rot says so, and the spare copy takes its place.

**Test.** `TestASweepKeepsTheOneGoodCopyBesideTwoRottenOnes`.

**Cost.** Two reads in the background for each spare copy, and a new call between nodes. A holder that runs 0.3 lacks it, and is still asked only for sizes.
