# A share's bin became titles

- **Found by:** an independent test of features, by a model.
- **How it showed:** Films in `@Recycle` and `#snapshot` were imported, so deleted films played. A film whose name began with dots was left out with no word.
- **Cause:** The list of such folders was short, and nothing reported what was passed over.
- **Fix:** The list has the common storage boxes' folders, in any case. A listing names each video or folder that it passes over. A name that starts with three dots is not hidden.
- **Test:** `TestBinsAndSnapshotsAreLeftOutAndNamed`.
- **Cost:** None.
