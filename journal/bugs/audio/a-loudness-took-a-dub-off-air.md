# A loudness took a dub off air

- **Found by:** an independent test of tracks and staging, by a model.
- **How it showed:** An import with a loudness that a dub could not meet succeeded, and left that language out.
- **Cause:** Every fault of a file beside the master counted as a bad file.
- **Fix:** An unmet target has an error of its own, which refuses the row and names the file.
- **Test:** `TestALoudnessThatADubCanNotMeetRefusesTheImport`.
- **Cost:** A dub whose track was removed refuses the row too, while its file lies beside the master.
