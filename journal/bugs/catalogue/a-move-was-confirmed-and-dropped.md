# A move was confirmed and dropped

- **Found by:** an independent test of the catalogue, by a model.
- **How it showed:** Six moved tracks got six 200s, and five stayed at the old path. An import exited with 0 and said "unchanged" of a source that it had not moved.
- **Cause:** The ledger listed such a title as skipped, which only imports read. An import left out a move whose title had changed meanwhile, and did not count that as a loss.
- **Fix:** A title that was skipped gets 412, or another attempt if the request has no place. An import names the title as overtaken, and a `PUT` with no place makes the move again.
- **Test:** `TestALateChangeWithAPlaceDoesWhatItsAnswerSays`, `TestALateChangeWithNoPlaceIsMadeWholeOrNotAtAll`, `TestALargeChangeNamesATitleThatALaterPartLeftAlone`.
- **Cost:** Of several moves with one place, only the first succeeds. An import whose move lost must be run again.
