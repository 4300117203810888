# Deletions of version 6 replayed to another ledger

- **Found by:** random logs that were recorded with the programs of versions 6 and 7, and replayed with this one.
- **How it showed:** The tombstone of a revision that had borrowed the tracks of a living one from 0.4 named those tracks as deleted. Old and new nodes held different ledgers during an upgrade, and a merge of that tombstone alone would have had the tracks erased.
- **Cause:** A quicker count of who lists a track left out the old revision itself.
- **Fix:** Such a deletion looks at the living revisions. Entries of version 7 replay as they ran.
- **Test:** `TestOldLogsGiveTheLedgersOfTheirRelease`, `TestATombstoneNamesNoTrackOfALivingRevisionFromRelease4`.
- **Cost:** None.
