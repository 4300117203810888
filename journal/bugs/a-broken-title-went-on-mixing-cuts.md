# A title that was known to be edited went on mixing cuts

**Found by** an independent test of sources, by a model.

**How it showed.** 0.3 had digested a master of 600 MiB. After the upgrade it was patched behind a weak `ETag`. A node found the edit and marked the title broken, and yet the new cut was saved beside the old.

**Cause.** While no node has a large file's sums, its store's word is taken. A reading that fails keeps no sums, so that lasted for ever.

**First fix.** For a broken title, the block's whole stretch was read and held to the digest. That left the store's word in force until the first reading after the upgrade had ended, to spare large titles' first viewers.

**Fix.** The store's word is never taken for a digested file. A node reads a stretch whose sums nobody has, once for all its readers. The reading goes on if they give up, so a retry finds it further along. That also removed the special case for broken titles.

**Tests.** `TestHiddenEditOfALargeFileIsNeverReadBeforeItsSumsAre`, `TestALongStretchIsReadOnceThoughItsFirstReaderGivesUp`.

**Cost.** After the upgrade, and until some node has read the file through, the first cold segment in each 64th of a large title waits for that stretch: 640 MiB of a 40 GiB master. On a slow store, such a start is refused and must try again, and a viewer who plays on into the next stretch can stall.
