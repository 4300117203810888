# A recovery began at a hung disk

**Found by** an independent test of recoveries, by a model.

**How it showed.** Two survivors had the same ledger, and the disk of the first hung. `wick recover --accept-loss` picked that one, which stopped and never started again. The command blamed the peer ports, and so did each repeat.

**Cause.** The survey took the first of equal ledgers, and knew nothing of disks. A node that begins a history restarts, but only `wick restart` asked whether it could.

**Fix.** Of equal ledgers, the survey prefers one whose disk is not known to hang. A node tests its disk before it accepts a loss. If that hangs, it changes nothing and says to mend it or give it up, since only the operator may give up a better ledger.

**Test.** `TestARecoveryBeginsAtAHungDiskOnlyIfThatHasTheBestLedger`, `TestANodeWhoseDiskHangsBeginsNoRecovery`.
