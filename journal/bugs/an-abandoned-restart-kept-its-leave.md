# An abandoned restart kept other nodes from restarting

- **Found by:** `TestAnInterruptedRotationGoesOnAndLosesNothing`, which failed 1 run of 16 with eight copies on five cores.
- **How it showed:** `wick secret rotate` was killed and run again. It failed with "only 2 of 5 voters would be in reach", though four were up.
- **Cause:** By reading, the command hung up after the coordinator had marked a node as stopping, and before that node had heard so. It never restarted, and counted as gone for 30 s.
- **Fix:** A node that has asked for leave waits for the answer and restarts, whether or not its caller is still there.
- **Test:** `TestANodeThatAsksForLeaveRestartsThoughItsCallerHangsUp`.
- **Cost:** An interrupted `wick restart` may restart the node that it had just asked.
