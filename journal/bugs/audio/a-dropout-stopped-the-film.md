# A dropout of 0.3 s in the sound stopped the film

- **Found by:** a check of studios' masters, by a model.
- **How it showed:** Titles whose import had only sampled the sound gave 500 at the dropout, and players stopped for good.
- **Cause:** A rule that sound which fails to decode is never silence, unless the import had named the gap.
- **Fix:** Once earlier ways in have failed too, the segment is made with a new demuxer and is silent in the gap. The node logs where. No segment had bytes there before, so this holds for recipe 3 as well. It still fails if the import heard sound at that time.
- **Then:** Only that node's log told of the gap. The node now also puts it in the ledger, and the title's health gives it as the reason beside `ok`, since no segment is in trouble and old clients know no other state. Of two gaps that two nodes record at the same moment, one may be left to the log.
- **Tests:** `TestFilmPlaysOnThroughDamageThatAnEarlierReleaseDidNotFind`, which at first let 2 s more of silence pass and now holds the gap to within 0.1 s, and `TestImportNamesAGapInALargeFile`.
- **Cost:** One more decode of such a segment.
