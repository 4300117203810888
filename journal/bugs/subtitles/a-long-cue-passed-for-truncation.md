# A whole Matroska file was refused for one long cue

- **Found by:** an independent test of sources and the encoder, by a model.
- **How it showed:** The import said that it was truncated.
- **Cause:** The stated duration counts the cue that ends last, and the scan took the one that starts last.
- **Fix:** The scan takes the furthest end of any cue. If it has only sampled a file with subtitles that seems short, it reads that through first.
- **Test:** `TestCueThatOutlastsTheFilmIsNoSignOfTruncation`.
- **Cost:** Such a file, if it is truncated and states no size, is refused only after it is read.
