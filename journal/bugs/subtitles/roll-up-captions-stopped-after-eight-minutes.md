# Roll-up captions stopped after eight minutes

- **Found by:** an independent test of subtitles, by a model.
- **How it showed:** A stream that set its mode once had empty segments from 512 s on.
- **Cause:** A segment's decoder starts at most 4,096 pairs back, in pop-on mode.
- **Fix:** Recipe 7 lists where another mode holds for long, and the decoder starts in that.
- **Test:** `TestRollUpCaptionsGoOnLongAfterTheirModeWasSet`.
- **Cost:** Titles of recipes up to 6 keep their cues until they are encoded again.
