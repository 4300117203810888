# A snapshot that did not fit kept a node away

- **Found by:** an independent test of the core, by a model.
- **How it showed:** `wick warm` had left 26 MB free, and the ledger's snapshot had 34 MB. A node that returned from a long absence tried to copy it 90 times a minute. It never heard of the deletions that would have freed its disk, so `delete --wait` never returned. With no byte free it would have caught up, in memory.
- **Cause:** A snapshot is written whole beside the old ledger, and only a disk with under 1 MiB sent the ledger to memory.
- **Fix:** After `ENOSPC` the ledger counts the rest of the snapshot, notes that size in the name of an empty file, and has the node restart. While the disk has less room, it opens in memory. The node then [follows without a vote](a-node-that-caught-up-on-a-full-disk-lost-its-log.md), erases what was deleted, and restarts once the snapshot fits.
- **Test:** `TestASnapshotThatDoesNotFitIsKeptInMemoryUntilItDoes`.
- **Rejected by reasoning:** Dropping the old ledger first helps only if the ledger has grown by less than the free space.
- **Cost:** Two restarts, a snapshot that is sent several times, and up to 1 GiB of memory meanwhile.
- **Left:** A larger snapshot is not taken into memory, since that could end the node or its neighbours. `TestASnapshotThatFitsNeitherTheDiskNorTheMemoryIsStillTaken` shows that. It needs a reserve that grows with the ledger.
