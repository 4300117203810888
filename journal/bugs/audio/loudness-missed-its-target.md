# Loudness missed its target

- **Found by:** an independent test of real video and audio, by a model.
- **How it showed:** At 32 kbit/s, a target of -16 LUFS gave -11.5 while the import printed -16.3. A target of -11 gave -14.1 with no warning. Decoded peaks passed 0 dBFS.
- **Cause:** What AAC takes was measured once, before the limiter had removed the same treble. The search stopped after four tries, and nothing compared its result with the target.
- **Fix:** Each try measures after the limiter and AAC, and allows for how little a decibel then adds. The limiter's ceiling falls if decoded peaks pass -1 dBFS. A target that is missed by over 1 LU is refused. Only eight segments are decoded, so another may still peak higher.
- **Test:** `TestALoudnessThatNeedsTheLimiterIsMetOrRefused`
- **Cost:** Recipe 7. A track that needs the limiter is read up to nine times at import, where it was five.
