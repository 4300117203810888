# A trailer cost a film its subtitles

- **Found by:** an independent test of catalogues, by a model.
- **How it showed:** `Trailer.mp4` was put beside `Film.mp4` and `English.srt`. The next `--replace` gave the untouched film a cold revision with no subtitles, and named no file.
- **Cause:** A file that names only a language is taken only beside a lone video, and was otherwise not even listed. And a title counted as changed if a new probe took fewer files, though its own were in place.
- **Fix:** The import names such files, in a folder of up to 33 videos. A title is unchanged if its own files are, and the probe took no further one.
- **Test:** `TestATrailerCostsAFilmNoSubtitlesInSilence`.
- **Cost:** A title that took another film's `English.srt` by mistake keeps it until `--reencode`.
- **Found next, by an independent test of this fix:** A title also kept `Film.Extended.en.srt` once `Film.Extended.mp4` had come. Only files that are not named for the film are kept so (`TestATitleKeepsNoSidecarThatIsNamedForANewVideo`).
