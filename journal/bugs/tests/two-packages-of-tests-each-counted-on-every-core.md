# Two packages of tests each counted on every core

**Found by** CI, where 20 tests of faults and disks had late starts in the same minute, beside other work.

**Cause.** Mostly that other work. But the rig also let two packages run at once, and gave each as many clusters as the whole machine carries: 24 on 32 cores, where each needs two.

**Fix.** Packages that run at once share the cores. No test's limits, timing or workload changed.

**Cost.** CI takes a few minutes more.
