# A title that was known to be edited went on mixing cuts

**Found by** an independent test of sources, by a model.

**How it showed.** 0.3 had digested a master of 600 MiB. After the upgrade it was patched behind a weak `ETag`. A node found the edit and marked the title broken, and yet the new cut was saved beside the old.

**Cause.** While no node has a large file's sums, its store's word is taken. A reading that fails keeps no sums, so that lasted for ever.

**Fix.** For a broken title, the block's whole stretch is read and held to the digest.

**Test.** `TestTheStoresWordIsNotTakenForABrokenTitle`.

**Cost.** A cold start of such a title waits for a stretch to be read.

**Still open.** The store's word is taken until the first reading after the upgrade ends. To read a stretch first would cost every large title's first viewers many seconds, for an edit that keeps the size, the times and the `ETag`. `TestHiddenEditOfALargeFileIsNeverReadBeforeItsSumsAre` shows it.
