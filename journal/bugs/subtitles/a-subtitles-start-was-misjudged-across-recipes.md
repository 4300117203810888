# A change of a subtitle file's start was misjudged for older titles

- **Found by:** an independent test of recipe 8, by a model.
- **How it showed:** An import missed a corrected start of the programme in a forced file, for a title of recipe 5 or 6. It also took an untouched SAMI file of recipe 7 for changed.
- **Cause:** It compares the starts that two recipes find, if they would find the same. It never trusted that for forced files of recipes 5 and 6, and always did for recipe 7, which reads fewer cues.
- **Fix:** Starts are compared if both recipes read the same cues, unless the older one left a forced file unshifted.
- **Test:** `TestACorrectedStartIsNoticedUnderEveryRecipeThatReadsOne` and `TestAFileHasNotChangedBecauseANewerRecipeFindsAnotherStartInIt`.
- **Cost:** None. A first guess was that old titles' bytes had changed. Six tracks that recipe 7's own encoder planned gave the same bytes from both encoders.
