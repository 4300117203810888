# A painted row of captions lost its other half

- **Found by:** an independent test of subtitles, by a model.
- **How it showed:** Paint-on captions that wrote a row's right half first lost it.
- **Cause:** FFmpeg ends a row after each character that it draws. Painted phrases show at once, so they could not be sorted first, as hidden ones are.
- **Fix:** Recipe 8 [keeps the screen itself](painted-captions-were-misordered.md). A first fix sent the whole row again after each phrase.
- **Test:** `TestAPaintedRowKeepsARightHalfThatCameFirst`.
- **Cost:** None.
