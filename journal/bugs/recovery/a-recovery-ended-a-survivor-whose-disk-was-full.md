# A recovery ended a survivor whose disk was full

**Found by** an independent test of the operator's commands, by a model.

**How it showed.** `wick recover --accept-loss` stopped the best survivor, which exited and stayed down. After 46 s the command blamed the peer ports. It chose that node even if another had an equal ledger and room.

**Cause.** The node could not close its ledger, and `beginHistory` returned that error with no restart. The check before the stop, and the survey's choice among equals, knew only of disks that hang.

**Fix.** A node refuses to begin a recovery, before it stops, if its disk lacks the 1 MiB that a ledger needs, or if its ledger is in memory. The survey prefers an equal ledger on a disk with room, but never a shorter one. If the close fails all the same, the node starts again with its log as it was.

Ignoring the error was rejected. The fork is noted at the ledger's last entry, so the disk must hold all that came before, and the amendment needs room too.

**Test.** `TestARecoveryFromAFullDiskIsRefusedUntilThereIsRoom`, `TestANodeWhoseDiskIsFullBeginsNoRecovery`, `TestARecoveryBeginsAtAFullDiskOnlyIfThatHasTheBestLedger`. `TestANodeThatCannotStoreItsLedgerForARecoveryRestartsWithItsLogAsItWas` makes the close fail by hand, since a real disk would have to fill between the check and the stop.

**Cost.** If only full disks have the best ledger, the operator must free room first. A node that started on a full disk then takes up to a minute to return its ledger to the disk.
