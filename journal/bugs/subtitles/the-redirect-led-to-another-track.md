# The redirect to corrected subtitles led to another track

- **Found by:** a test of the fix that added the redirect, by a model.
- **How it showed:** Two English files were corrected at once, and the second one's watchers got the first one's text, with 200. If a corrected track was renamed, its watchers got 500.
- **Cause:** The origin took the first new track with equal labels.
- **Fix:** It takes the new track that comes from the same file, and the same part of it. Labels play no part.
- **What failed:** The catalogue already knows a track's file, but the origin is in a lower layer and may not ask it.
- **Test:** `TestEachWatcherIsLedToTheCorrectionOfItsOwnFile`.
- **Cost:** No redirect if the corrected file has another name, or the subtitles are inside the master.
