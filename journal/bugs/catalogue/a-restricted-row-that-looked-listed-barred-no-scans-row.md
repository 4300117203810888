# A restricted row that looked listed barred no scan's row

- **Found by:** an independent test of [an earlier fix](one-import-restricted-a-new-file-and-aired-it.md) on a real cluster, by a model.
- **How it showed:** A catalogue had a scan's row `films-light`, and an operator's embargoed row `light`, for one file `films/Light.mp4`. The film played under the scan's id, 4 times of 4. With the id `tt0003` it did not.
- **Cause:** A row with a name, whose id is that of its file, counts as listed. A listed row looked only at rows that were not. Two listed rows passed for two copies that arrive together.
- **Fix:** A listed row looks at every other row that names its place, also one that has just been committed.
- **Test:** `TestAListedRowYieldsToARestrictedRowThatLooksListedToo`, `TestAListedRowYieldsToARestrictedRowThatHasJustGoneIn`. `TestTwoRowsThatLookListedShareAFileThatNeitherRestricts` guards the other side.
- **Cost:** One more pass over the rows. Only those that share a place are kept.
- **Still open, and not tried:** The restricted row reaches the file through a link, so its place is spelled otherwise: `TestAListedRowYieldsToARestrictedRowThatGoesThroughALink`. Or it can't be parsed, and `--skip-bad` drops it before the importer sees its source: `TestAListedRowYieldsToARestrictedRowThatIsSkippedAsBad`.
