# A staged copy of the master moved the live revision

- **Found by:** an independent test of recent fixes, by a model.
- **How it showed:** Live viewers got 500 once a staged delivery was deleted, though that had just been fixed.
- **Cause:** Another fix had an import move a file in every living revision. A delivery with the same video and new subtitles thus took the live revision to its own folder.
- **Fix:** An import that stages a revision moves the others only if one of their files is gone.
- **Test:** `TestAStagedCopyOfTheMasterMovesTheLiveRevisionOnlyIfItsFileIsGone`.
