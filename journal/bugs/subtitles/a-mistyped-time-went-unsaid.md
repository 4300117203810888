# A mistyped time went unsaid

- **Found by:** an independent test of subtitles, by a model.
- **How it showed:** The cue showed from the film's start, or vanished, and the import had no note.
- **Cause:** Only SRT's reader reported bad times. Others took them for 0, or passed over the line.
- **Fix:** Recipe 7 names the line in ASS, SAMI, WebVTT, SCC, SubViewer and MicroDVD too. It reads what is unambiguous: a counter on the times' line, a fraction in SAMI, and SCC without parity.
- **Test:** `TestASidecarLosesNoTextInSilence`.
- **Cost:** Titles of recipes up to 6 keep their cues until they are encoded again.
