# A prepared AV1 ladder stopped Chromium's own player

- **Found by:** an independent test of players, by a model.
- **How it showed:** With `--prepare h264,av1`, a plain `<video>` fetched `360p-av1`, then `1080p-h264`, and failed at 0 s, in 7 of 7 viewings. Idle cores finish a ladder unasked, so a title that had played stopped by itself.
- **Cause:** Every multivariant playlist listed both codecs, and relied on `SCORE` to keep a player in one. That player ranks all variants by bandwidth, and can't change codecs.
- **Fix:** AV1 is listed only for `codec=h264,av1`, in HLS and DASH alike. To leave it out for `Sec-Fetch-Dest: video` was not built: browsers send that only to secure origins, and it says nothing of televisions, on which AV1 was never tried.
- **Test:** `TestAV1ChangesNothingForAPlayerThatDidNotAskForIt`.
- **Cost:** An app must add the parameter to get AV1's saving. Shaka with DASH has been seen to leave AV1 for H.264 even then. It plays on.
