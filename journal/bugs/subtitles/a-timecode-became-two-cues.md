# A timecode became two cues

- **Found by:** an independent test of unusual input, by a model.
- **How it showed:** The cue `00:00:40;15` gave breaks at 15 s and at 40 s.
- **Cause:** Every semicolon parted two cues.
- **Fix:** A timecode with frames is refused, with the way to write it.
- **Test:** `TestATimecodeIsNotReadAsTwoCues`.
- **Cost:** A list such as `0:00:40;90` needs a space.
