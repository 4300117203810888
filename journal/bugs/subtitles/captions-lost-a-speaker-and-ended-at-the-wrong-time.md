# Captions lost a speaker and ended at the wrong time

- **Found by:** an independent test of subtitles, by a model.
- **How it showed:** Of two phrases on one row only the later showed. A caption ended after 16 s, though the file took it off after 2 s or 29 s.
- **Cause:** FFmpeg writes an indent as spaces, and ignores a repeated command however late. wick's timeout overruled a later erasure.
- **Fix:** Recipe 7 joins a row's phrases from the left, counts a command that is repeated after half a second, and times out only the last caption. Tabs could not stand in for the indent, since FFmpeg writes those as spaces too.
- **Test:** `TestASidecarLosesNoTextInSilence`.
- **Cost:** Titles of recipes up to 6 keep their cues until they are encoded again. Live captions that write a row's right half first still lose it.
