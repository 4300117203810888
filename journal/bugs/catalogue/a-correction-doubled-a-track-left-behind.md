# A correction doubled a track that a new master had left behind

- **Found by:** a test of the fix that keeps such files, by a model.
- **How it showed:** Corrected subtitles were put beside the new master. Viewers were offered both them and the wrong ones.
- **Cause:** A correction is known by its path as seen from the master, and the old file now lay in another folder.
- **Fix:** A file that is left behind keeps the path that it had beside its own master, so the usual rules for corrections and removals find it.
- **Test:** `TestAFileThatWasLeftBehindGivesWayToItsCorrection`.
- **Cost:** None. A file with another ending, such as `.eng.srt` for `.en.srt`, is a second track, as it would be beside the old master.
