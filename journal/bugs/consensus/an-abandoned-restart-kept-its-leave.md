# An abandoned restart kept other nodes from restarting

- **Found by:** `TestAnInterruptedRotationGoesOnAndLosesNothing`, which failed 1 run of 16 with eight copies on five cores.
- **How it showed:** `wick secret rotate` was killed and run again. It failed with "only 2 of 5 voters would be in reach", though four were up.
- **Cause:** By reading, the command hung up after the coordinator had marked a node as stopping, and before that node had heard so. It never restarted, and counted as gone for 30 s.
- **Fix:** A node that has asked for leave waits for the answer and restarts, whether or not its caller is still there.
- **A second cause:** The test failed again, while a node really was restarting. The coordinator counted it as gone for all 3 s of its check, though it was back after 0.4 s. It now checks again if a node has returned meanwhile.
- **A third, in the test:** It required the second run to restart four nodes. One that was already restarting can start on the new secret, which rightly leaves three.
- **Test:** `TestANodeThatAsksForLeaveRestartsThoughItsCallerHangsUp`, `TestARestartIsNotRefusedForANodeThatHasComeBack`.
- **Cost:** An interrupted `wick restart` may restart the node that it had just asked.
