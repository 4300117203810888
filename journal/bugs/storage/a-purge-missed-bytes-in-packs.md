# A purge left a deleted title's bytes in packs

**Found by** a review of the fixes to deletion, by a model.

**How it showed.** Only in tests of the store. A purge succeeded, and the bytes were still on the disk.

**Cause.** A compaction that had begun before the deletion moved the copy to a pack that the purge had not listed. Three other ways left bytes that no pack counted as dead: a pack whose deletion failed, a write that failed, and a torn last entry.

**Fix.** A purge lists the packs between two evacuations. A pack stays listed until its file is gone, and everything that may have been written to it counts as used.

**Test.** `TestAPurgeCoversACompactionThatBeganBeforeIt`, and the three beside it.

**Cost.** A purge waits for the rewriting of one pack.
