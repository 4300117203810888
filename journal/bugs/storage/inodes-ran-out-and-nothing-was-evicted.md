# Inodes ran out, and nothing was evicted

Every rule of room looked at bytes. A disk with free bytes and no inodes said "disk full", but had no excess to evict, so viewers of unsaved titles were refused for good. And a node whose user had used up a quota of inodes did not start, since `statfs` showed room.

**The rule:** a disk's free bytes count only as far as its free inodes can hold them, at the mean size of a copy. It is applied where the disk is measured, so prewarm, eviction, admission and the forecast needed no change. The ledger now always creates its probe files.

The file system's own mean, used bytes over used inodes, would need no state. It was not taken: a system disk with many small files would seem half as large as it is.

With 500 inodes left on each of three disks, nothing was written to the archive in 60 s before, and eviction begins within the test's 27 s now.
