# Adding a corrected or moved sidecar doubled its track

- **Found by:** an independent test of imports, by a model.
- **How it showed:** The title listed the language twice, and the first track could no longer be made. A sidecar with no language was doubled too.
- **Cause:** An imported file was known only if its place, its content and its language all matched.
- **Fix:** Its place or its content is enough. The new track replaces the old one, and keeps its labels.
- **Test:** `TestAddingAnImportedFileThatHasChangedOrMovedReplacesItsTrack`.
