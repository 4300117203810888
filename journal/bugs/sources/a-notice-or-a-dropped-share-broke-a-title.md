# A short notice or a dropped share broke a title

- **Found by:** a review, and then an independent test of its leads, by a model.
- **How it showed:** A source's server answered with one line of plain text for 4 s. Viewers got 500 for 30 s. A share that dropped off a mount point with files of its own did the same.
- **Cause:** Any other size counted as a change, and a missing file counted as deleted unless its folder had never been used.
- **Fix:** A reply of up to 64 KiB in place of a longer file may pass. A missing file counts as deleted only if its folder existed while the file did, and has changed since. See [the design](../../judging-sources.md).
- **Test:** `TestAShortNoticeInPlainTextBreaksNoTitle`, `TestAShareThatDropsOffAUsedMountPointBreaksNoTitle`, `TestOnlyABucketsOwnWordProvesThatAnObjectIsGone`.
- **Cost:** A deleted file that is older than its folder, and that the node has not read since it started, gives 503 and not 500, and breaks its title only after a minute. So does a file that a server has emptied.
