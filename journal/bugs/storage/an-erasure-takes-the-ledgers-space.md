# An erasure takes the ledger's space

**Found by** an independent check of a record of clients' requests, by a model.

**How it showed.** On disks of 120 MB with 6 MB left, `delete --wait` of one title left a disk with under 100 KB free in 31 of 142 looks, and had not ended after 75 s. A withdrawal in its place left all 6 MB free.

In one run under load, compaction ran out of room on four nodes. Within 4 s, three ledgers could not write. The coordinator stepped down, and viewers and changes got 503. That link is inferred from the logs.

**Cause.** Copies of up to 16 KiB share packs of 8 MiB. To erase one, `packs.evacuate` first wrote all the others to a new pack, with no check of room. A write that failed left its part on the disk until a later pass, and was tried again every 5 s.

**Fix.** A pack is moved only if four times its copies' size is free. Otherwise it stays, and all but its copies becomes zeros, which every release's reader skips. On Linux that punches holes, so the space comes back too. The same happens if the move fails for want of room, as under a quota. A read now checks afterwards that its copy has not moved, or it could take those zeros for damage.

To refuse the move would have been simpler. But a deletion is how an operator makes room, and it would never have ended.

**Test.** `TestAPurgeLeavesTheLedgerTheLastOfItsSpace` and `TestAPurgeEndsThoughNoNewPackCanBeMade` fail without the fix. In the original case the deletion ends, and free space rises from 6 MB to over 8 MB.

**Cost.** A file system that can't punch holes gets the space back only once there is room for the move. Many nodes on one disk each judge the room alone, so more than four of them can still fill it for a moment.
