# Names and popularity were lost beside another import

- **Found by:** an independent test of viewers, fronts and the API, by a model, and an independent check of a record of clients' requests, by a model.
- **How it showed:** An import overwrote the name of a title that a `PUT` had made meanwhile. Of two `PUT`s of a new id, one lost its field. A replacement undid a rename that was committed just before it.
- **Cause:** A new revision carried the values that its importer had read, and a new title's were no decision.
- **Fix:** Only a row's edit sets values. The ledger carries the rest over from the revision before, and refuses a revision that is no longer new, so that the importer works it out again.
- **Test:** `TestATitleThatIsMadeDuringAnImportKeepsItsValues`, `TestAReplacementKeepsWhatAnEarlierImportSetsJustBeforeIt`.
- **Cost:** It needs cluster version 4.
