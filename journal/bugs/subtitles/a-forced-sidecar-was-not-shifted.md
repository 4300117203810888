# A forced sidecar was not shifted

- **Found by:** an independent test of subtitles, by a model.
- **How it showed:** Forced subtitles that counted from 01:00:00:00 were an hour late, while the full file was on time.
- **Cause:** Forced files were exempt, since their first cue may truly come late.
- **Fix:** One is shifted if more of it then shows, or if as much does and another file was shifted so. The import warns of cues past the end.
- **Test:** `TestAForcedSidecarIsShiftedLikeAnyOther`.
- **Cost:** Titles of recipes up to 6 keep their cues until they are encoded again.
