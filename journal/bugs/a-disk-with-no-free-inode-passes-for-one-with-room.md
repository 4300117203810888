# A disk with no free inode passes for one with room

This bug is open, and no fix was tried.

- **Found by:** an independent test of the fixes for full disks, by a model.
- **How it shows:** On ext4 with 390 MB and no inode free, a node does not start. `wick recover` picks such a node though an equal one has room, stops it, and fails after 46 s. Nothing is lost.
- **Cause:** The ledger asks only how many bytes are free, and so does not open in memory.
- **What a fix needs:** A count of free inodes, on file systems that keep one. The rest of a node's start must then do without new files too.
- **Test:** `TestADiskWithNoFreeInodeCountsAsFull`, which is expected to fail.
