# A sweep deleted the last live copy

**Found by** an independent test of storage, by a model.

**How it showed.** Both holders died during a sweep's wait of a minute, and the node deleted its spare copies all the same.

**Cause.** The holders were asked before the wait, and the archive during it.

**Fix.** Each batch is proved to be spare just before it is deleted: the archive is asked, and then all holders side by side. Moves, drains and evictions delete nothing themselves, so this covers them.

**Test.** `TestASweepKeepsACopyWhoseHoldersDiedDuringItsWait`.

**Cost.** Holders are asked twice, and the archive's read no longer overlaps the wait.
