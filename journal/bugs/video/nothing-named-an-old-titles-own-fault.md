# Nothing named an old title's own fault

- **Found by:** a review of the journal and the manual, by a model.
- **How it showed:** An import listed every title of an older recipe, so an operator could not tell which were worth encoding again.
- **Cause:** Nothing read a stored plan for the conditions of the known faults.
- **Fix:** `recipe.Faults` has a table of six, and an import names the title, the fault and the command.
- **Test:** `TestAStoredPlanShowsTheFaultsOfItsRecipe`.
- **Cost:** None. A fault that shows only in the source, such as a loaded quantizer matrix, is not named.
