# A node that started into a slow repair evicted nothing

**Found by** CI, in `TestArchive`. It failed in 1 of 60 runs on busy cores.

**How it showed.** The node held 86 copies, reported 0 bytes, and so had nothing to evict.

**Cause.** Only a whole walk of the disk counts the bytes. The first was the survey's, which goes at the pace of its repairs.

**Fix.** A node that evicts makes a walk of its own until one has ended. A removal also lowers the count before it deletes, so that a walk beside it can't leave the count too low.

**Test.** `TestArchive`, in "nor does one that begins at the start". The order in a removal has no test.

**Cost.** One more walk at a start.
