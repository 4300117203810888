# Passed AC-3 of a program stream dropped out

- **Found by:** an independent test of real video and audio, by a model.
- **How it showed:** 12 of 3,746 frames were silence.
- **Cause:** The demuxer times some frames a step late. The next frame then took the same place, and the one before stayed empty.
- **Fix:** When a place is taken, the frames before it move back into the nearest empty one. A segment reads 12 frames past each end, so that neighbours agree.
- **Test:** `TestAC3OfAProgramStreamLosesNoFrame`
- **Cost:** Recipe 7.
