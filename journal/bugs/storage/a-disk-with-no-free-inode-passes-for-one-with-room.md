# A disk with no free inode passed for one with room

**Found by** an independent test of the fixes for full disks, by a model.

**How it showed.** On ext4 with 390 MB and no inode free, a node did not start. `wick recover` picked such a node though an equal one had room, stopped it, and failed after 46 s. Nothing was lost.

**Cause.** The ledger asked only how many bytes were free, and so did not open in memory.

**Fix.** Room is bytes and files. The ledger needs 16 free inodes to open on the disk, and 128 to return to it. As with bytes, it tries for itself if the disk reports fewer. A file system that gives no total of inodes has no limit.

**Test.** `TestANodeStartsOnADiskWithNoFreeInode` and `TestARecoveryFromADiskWithNoFreeInodeIsRefusedUntilThereIsRoom`, on ext4. They replace a unit test whose disk in memory had no count of inodes to report.

**Not covered.** A user's quota of inodes, which `statfs` does not show.
