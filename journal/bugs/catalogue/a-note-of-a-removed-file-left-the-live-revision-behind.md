# A note of a removed file left the live revision at its old place

- **Found by:** an independent test of the fix for [removals that did not follow a file](../audio/a-removal-did-not-follow-a-dub-that-moved.md), by a model. That fix caused it.
- **How it showed:** A revision was staged, and a removed file of subtitles was corrected. The library was copied and imported with `--replace`. Once the old copy was erased, live viewers got 503.
- **Cause:** The row had the same media, and made a revision only to record the removed file. It was then treated as a new staged delivery, to whose files nothing that has aired may move.
- **Fix:** Such a row moves the title's files as any row with the same media does.
- **Test:** `TestTheLiveRevisionMovesWithARowThatOnlyFollowsARemovedFile`.
