# Copies took the ledger's last inode

- **Found by:** an independent test of the fixes for full disks, by a model.
- **How it showed:** On three disks with about 380 inodes each, `wick warm` used up all of them, with 357 MB free. At the ledger's next table every node stood still. Saved segments got 503, and no deletion could make room.
- **Cause:** The ledger's reserve was counted only in bytes.
- **Fix:** A disk also counts as full while fewer than 1,024 inodes are free, or a tenth of them if that is less. A file system that gives no total has no reserve. Nor does a count of none free make it full, since some count only the files that they have. Writes then tell, as before.
- **Test:** `TestCopiesLeaveTheLastInodesToTheLedger`, `TestOnlyADiskThatCountsItsInodesRunsShortOfThem`.
- **Cost:** One more `statfs` for each copy, and those inodes.

## What remains
Inodes have no other stages: prewarm and repair take them until the disk is full, and their lack starts no eviction. `wick status` says only "disk full". The node's log has `few_inodes`.
