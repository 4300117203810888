# A painted row of captions lost its other half

- **Found by:** an independent test of subtitles, by a model.
- **How it showed:** Paint-on captions that wrote a row's right half first lost it.
- **Cause:** FFmpeg ends a row after each character that it draws. Painted phrases show at once, so they could not be sorted first, as hidden ones are.
- **Fix:** Under recipe 8, the whole row is sent again from the left after each phrase.
- **Test:** `TestAPaintedRowKeepsARightHalfThatCameFirst`.
- **Cost:** The right half is still away while the left is being painted.
