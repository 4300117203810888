# TTML ended at a stray tag

- **Found by:** an independent test of subtitles, by a model.
- **How it showed:** A doubled `</span>` in the second of 14 cues left a track of two, with no note.
- **Cause:** Go's lenient decoder answers an unmatched end tag by closing every open element.
- **Fix:** Recipe 7 drops such a tag, and names anything that follows `</tt>`.
- **Test:** `TestASidecarLosesNoTextInSilence`.
- **Cost:** Titles of recipes up to 6 keep their cues until they are encoded again.
