# A deletion of many revisions held up every node

- **Found by:** an independent stress test, by a model.
- **How it showed:** Deleting 150 titles of 41 revisions each took 13 to 18 s, and other titles' viewers got 503. Deleting 1,500 revisions of one title took 10.7 s.
- **Cause:** Each deleted revision decoded all living ones, and wrote all tombstones again. So did each moved file. A part was bounded by its titles, whatever they held.
- **Fix:** An entry decodes a title's revisions once, with the same result at every version. Parts are also bounded by the stored bytes that they read. The two deletions took 2.1 s and 0.2 s in one run each, and no viewer waited.
- **Test:** `TestACommandsWorkGrowsNoFasterThanItsTitle`, `TestADeletionIsCutIntoPartsByTheRevisionsThatItReads`.
- **Cost:** The sender reads each title's listing before a change of many. One title is never cut across parts, so its deletion is still one entry.
