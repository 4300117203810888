# A restart waited for a starved child

**Found by** an independent check of a record of clients' requests, by a model.

**How it showed.** With prewarm on and no idle core, each of 12 restarts held a warm start for 2.5 to 5.2 s, and then refused it. With prewarm off the slowest took 0.83 s. Real video had it too, with 3.7 s.

**Cause.** After the hand-over, the node killed its background encoders and waited for them. They have the lowest priority, and need the CPU to exit.

**Fix.** Once the connections are handed over, `child.Abandon` ends every wait for a child that was killed. The new process has the same id, and collects those children as it starts. A stop for good still waits.

**What lost.**
- A limit of 100 ms on the stand-in's `Close` mended only the stand-in. For real video, such a limit would let work run on while the ledger closes.
- To end the children before the hand-over would fail leased work on a node that still reports.
- Raising their priority takes a privilege.

**Test.** `TestAbandonEndsOnlyTheWaitsForKilledChildren`. Two more have the build tag `manual`: `TestClosingDoesNotWaitForAStarvedChild`, whose delay is up to the kernel, and `TestARestartWaitsForNoEncoderToExitAndLeavesNoZombie`, which traces processes. Without the fix, the last never ends.

With three nodes and two busy loops on two cores, the slowest warm start of one run took 0.66 s with the stand-in and 1.01 s with real video. None was refused.

**Cost.** For a few seconds, the old encoders' memory is held beside the new ones'. On a kernel without `/proc/PID/task/TID/children`, such a child stays as a zombie until the node stops.
