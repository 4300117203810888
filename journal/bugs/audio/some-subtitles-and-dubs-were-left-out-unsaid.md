# Some subtitles and dubs were left out unsaid

- **Found by:** an independent test of the import's reports, by a model.
- **How it showed:** Subtitles inside `Film.de.mka`, and files such as `Rus Sound/North/Film.mka`, were neither taken nor named.
- **Cause:** A dub's probe looked only at audio, and the search stopped at a language's folder.
- **Fix:** Both are named as left out.
- **Test:** `TestSubtitlesInsideADubAreNamed`, `TestFilesInAStudiosFolderAreStrays`.
- **Cost:** One more listing for each folder within a language's, up to 64.
