# Trimmed telecine lost a frame in four

- **Found by:** an independent test of real video and audio, by a model.
- **How it showed:** With a start at frame 50, 82 of 284 frames were never shown.
- **Cause:** Cycles were counted from the title's start. Two frames into one, they fell due at the pictures' own times, which Matroska rounds. Audio that began before the video moved the start in the same way.
- **Fix:** Cycles are counted from the source's first picture.
- **Test:** `TestTelecineKeepsEveryFrameWhereverItsTitleStarts`
- **Cost:** Recipe 7.
