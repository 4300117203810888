# Adding a sidecar doubled its track

- **Found by:** a rereading of the manual's caveats, by a model.
- **How it showed:** `wick catalog track add` of a file that the import had taken gave viewers the same track twice.
- **Cause:** The file was compared only with those that an operator had added.
- **Fix:** It is compared with the import's sidecars and dubs too, and their tracks then only get the labels.
- **Test:** `TestAddingAFileThatTheImportTookMakesNoSecondTrack`.
- **Cost:** None.
