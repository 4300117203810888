# Takedowns went by today's length of the lease

**Found by** reviews of two earlier fixes of the lease, by a model.

**How it showed.** A member died, the lease was set to an hour, and takedowns then waited an hour for it. After a recovery that lost the ledgers, or one with `--no-backup` and a later restore, they waited only 30 s for a given-up node with a longer lease.

**Cause.** Every lease was measured against the one length in the ledger.

**Fix.** A lease has the length at which it was asked for, and can only shrink. From cluster version 8 the leader relies on that. The disks' file has the length too. A recovery that gave nodes up notes the longest that any disk or older backup shows, and that note voids an earlier end of the wait.

**Test.** `TestALongerLeaseDoesNotReviveThatOfADeadMember`, `TestALateBackupWithALongerLeaseHasGivenUpNodesWaitedForAgain`, `TestATakedownOutwaitsALongLeaseThatWasLostWithEveryLedger`.

**Cost.** `wick lease` waits up to 2 s for the nodes to renew. An old backup with a lease that was since shortened makes a recovery wait for the long one. A leader that is elected after the rise must still assume that a dead member had renewed.

**What was left.** With every folder and backup lost, nothing knows the length: `TestATakedownOutwaitsALongLeaseThatWasLostWithEveryFolder`. The survivors then hold the same bytes whatever it was. Only a wait of 24 hours, the longest lease, would be right for all, and would keep every such recovery off the air for a day. So takedowns [now fail until the operator answers for the node](../../doubts-of-a-recovery.md).
