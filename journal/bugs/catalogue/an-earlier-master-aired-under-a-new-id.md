# An earlier master aired under a new id

- **Found by:** an independent test of the catalogue, by a model.
- **How it showed:** `Harbour.mkv` replaced `Harbour.mp4` in one folder, and the title was withdrawn. The folder's next import published the old file.
- **Cause:** Only the newest revision's source counted as the title's file.
- **Fix:** The files of all revisions count, deleted ones too. Nor does a folder's `--replace` go back to an earlier master that still lies there.
- **Test:** `TestAnEarlierMasterInTheFolderIsPassedOver`.
- **Cost:** To go back to such a master takes a row with only an id and a source.
