# SubViewer lost lines in brackets

- **Found by:** an independent test of subtitles, by a model.
- **How it showed:** `[MUSIC]`, and any line that began with a speaker's name in brackets, vanished with no note.
- **Cause:** FFmpeg's demuxer takes such a line for a header.
- **Fix:** Recipe 7 reads the format in package `cue`.
- **Test:** `TestASidecarLosesNoTextInSilence`.
- **Cost:** Titles of recipes up to 6 keep their cues until they are encoded again.
