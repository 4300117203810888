# An erasure takes the ledger's space

**Found by** an independent check of a record of clients' requests, by a model.

**How it showed.** On disks of 120 MB with 6 MB left, `delete --wait` of one title left a disk with under 100 KB free in 31 of 142 looks, and had not ended after 75 s. A withdrawal in its place left all 6 MB free.

In one run under load, compaction ran out of room on four nodes. Within 4 s, three ledgers could not write. The coordinator stepped down, and viewers and changes got 503. That link is inferred from the logs.

**Cause.** Copies of up to 16 KiB share packs of 8 MiB. To erase one, `packs.evacuate` first writes all the others to a new pack, with no check of room. A write that fails leaves its part on the disk until a later pass, and is tried again every 5 s.

**Fix.** None. The bug is open, and no fix was tried.

**Test.** `TestAPurgeLeavesTheLedgerTheLastOfItsSpace` is expected to fail. It shows that a purge writes more than is free, but not the harm to the ledger.
