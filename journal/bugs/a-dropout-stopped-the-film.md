# A dropout of 0.3 s in the sound stopped the film

- **Found by:** a check of studios' masters, by a model.
- **How it showed:** Titles whose import had only sampled the sound gave 500 at the dropout, and players stopped for good.
- **Cause:** A rule that sound which fails to decode is never silence, unless the import had named the gap.
- **Fix:** Once earlier ways in have failed too, the segment is made with a new demuxer and is silent in the gap. The node logs where. No segment had bytes there before, so this holds for recipe 3 as well. It still fails if the import heard sound at that time.
- **Test:** `TestFilmPlaysOnThroughDamageThatTheImportDidNotFind`.
- **Cost:** One more decode of such a segment.
