# A notice with a timestamp passed for edited subtitles

- **Found by:** an independent test of recent fixes, by a model.
- **How it showed:** A server sent an error in JSON for 2 s, in place of a file of subtitles. Viewers got 500, and the title was broken.
- **Cause:** Any time of day with a fraction counted as a cue's.
- **Fix:** A cue's time must begin a line, follow a comma or have an arrow.
- **Test:** `TestANoticeWithATimestampBreaksNoTitle`.
