# An older removal of an added track was forgotten

- **Found by:** an independent test of imports, by a model.
- **How it showed:** `--replace` brought back a track that was added from beside the master, and removed, before cluster version 7.
- **Cause:** Those releases made no note of such a removal.
- **Fix:** An import finds it by comparing each living revision with the next, and its new revision notes it. If the old revisions were deleted first, the file looks like a new delivery. That stays a known issue.
- **Test:** `TestOldRevisionsShowWhichAddedTrackAnEarlierReleaseRemoved`.
