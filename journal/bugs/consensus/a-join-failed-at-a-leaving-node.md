# A join failed at a node that was leaving

- **Found by:** an independent test of the core, by a model.
- **How it showed:** `wick join` failed if the member that it had picked was removed meanwhile.
- **Cause:** The command picks the first node that is ready, and made every call to that one. A node whose removal waits its turn is still ready.
- **Fix:** If that node falls silent or keeps answering 503, the command picks again, until it gets one that it has tried or that is not ready. Every step of a join is safe to repeat. With `--server` it keeps to that node.
- **Test:** `TestAJoinGoesOnAtAnotherNodeIfTheFirstLeaves`.
- **Cost:** If every node is ready and yet answers 503, the command may wait at several before it fails.
