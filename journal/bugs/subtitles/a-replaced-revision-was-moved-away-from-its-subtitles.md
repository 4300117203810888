# A replaced revision is moved away from its subtitles

This bug is open.

- **Found by:** an independent test of imports, by a model.
- **How it shows:** A new folder has the same master with corrected subtitles, and is imported with `--replace`. Viewers of the old revision get 500 for its unsaved subtitles, though none of its files was touched.
- **Cause:** The old revision's master follows the row, and its sidecars are read from beside the master. The fix that made every revision follow a move brought this in.
- **Tried and undone:** To leave that revision in its place, unless the file has gone from there. That mended the case on real processes, but failed at least 15 of the 60 seeds of `TestAFileKeepsItsIdentityThroughRandomChanges`. An operator may erase the old folder after a move with a new sidecar, and the old revision then had no master. At the time of the import the two cases look the same.
- **What a fix needs:** The master must move, and its record must keep its former place, so that `Source.OtherPlaces` can look there for a sidecar. That changes the ledger's format, and was not built. `--stage` and `promote` avoid the bug.
- **Test:** `TestAReplacedRevisionKeepsItsSubtitles`, which is expected to fail.
