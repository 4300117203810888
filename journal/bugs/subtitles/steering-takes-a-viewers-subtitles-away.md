# Steering takes a viewer's subtitles away

- **Found by:** an independent test with real players, by a model.
- **How it showed:** In hls.js, the subtitles vanished at the first cap, for good.
- **Cause:** A cap was a cloned pathway. hls.js copies the group of subtitles for it, and each copy keeps its original's element, which the player removes as it leaves the old group.
- **Fix:** For a browser and a title with subtitles, `master.m3u8` lists a pathway for each cap, all with the same groups, and a poll only names one. Not to steer such titles would have left most real ones unsteered. A first try left the default pathway unnamed, as HLS allows, and Shaka then played the lowest cap for good.
- **Test:** `TestABrowserIsSteeredWithinItsOwnGroupOfSubtitles`.
- **Cost:** Such a playlist has about five times the variants. Safari's own player has not been tried with it.
