# A restore aired a staged master

- **Found by:** a review of the design and a test of the operator's tools, each by a model.
- **How it showed:** After a restore, `/titles/film~2/master.m3u8` played a master that nobody had promoted, or that was discarded.
- **Cause:** A revision was public if its number was below the live one's, and a merge gives new numbers.
- **Fix:** A merge carries which revisions never aired. See [the design](../../what-is-on-air.md).
- **Test:** `TestRandomLossesAndMergesAgreeWithTheOracle`.
- **Cost:** Cluster version 7. The first read of an old revision also reads the newer ones.
