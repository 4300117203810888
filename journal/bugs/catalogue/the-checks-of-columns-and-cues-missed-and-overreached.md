# The checks of columns and cues missed and overreached

- **Found by:** two independent tests of the catalogue, by models.
- **How it showed:** Films played with a `status` of `Taken down`, `archived` set, or a release on `3/1/31`. Yet `delivery_id` and `Publisher` refused a catalogue. The cue `0;00;40;15` passed as a list, and the seconds `05;10;20;30` were refused.
- **Cause:** Headings were matched by parts of words, and states as one word. Dates were sought with the strict parser of `available_from`, and any four digits made a period. A timecode was known by its leading zero.
- **Fix:** Headings of periods and states match by whole words, and states as phrases. A flag counts when it is set. A lenient reader gives every date that a cell may mean, and only a time with no zone gets the allowance for zones. Four numbers that fit a timecode are one unless they rise from 2 or more.
- **Test:** `TestARestrictionIsFoundHoweverItIsWritten`, `TestAHarmlessColumnIsOnlyIgnored`, `TestSemicolonsPartCuesUnlessTheyMakeATimecode`.
- **Cost:** Some cells can't be told apart: `3/1/31` is refused even if it means 1931, and `10;15;20;25` is four cues even if it means a timecode. States and months' names are known only in English.
