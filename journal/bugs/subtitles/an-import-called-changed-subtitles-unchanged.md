# An import called changed subtitles unchanged

- **Found by:** a week's use by the manual, by a model.
- **How it showed:** A subtitle file was corrected, and viewers got 500 for it. The nightly import of its folder said "1 unchanged", and exited with 0.
- **Cause:** Without `--replace`, an import looked at sidecars only if the master had moved. The same held for dubs.
- **Fix:** It checks each sidecar and dub that the title lists. If no location still has one, the row is refused, as for a changed master.
- **Left as it was:** A file that is new beside the master is not named, since only a probe can say whether it would be taken. The title is whole without it. `wick up --catalog` makes no such check, so that a machine still starts.
- **Test:** `TestAnImportCallsNoTitleUnchangedWhoseSidecarOrDubHasChanged`.
- **Cost:** An import of known titles parses their sidecars, and makes a few small reads of each dub.
