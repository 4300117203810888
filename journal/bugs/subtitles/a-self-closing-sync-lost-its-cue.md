# A SYNC of SAMI that closes itself lost its cue

- **Found by:** an independent test of subtitles, by a model, as a lead.
- **How it showed:** The text after `<SYNC Start=5000/>` was left out, with a note on its time.
- **Cause:** HTML takes the slash for a part of an unquoted value.
- **Fix:** Recipe 8 drops that slash first.
- **Test:** `TestASyncOfSAMIMayCloseItself`.
- **Cost:** None.
