# Nothing named the titles of old recipes

- **Found by:** a review, by a model.
- **How it showed:** After an upgrade, titles kept their silences and missing cues, and only a look at each one's encoder showed which they were.
- **Cause:** A title's bytes never change, so a new recipe mends only new revisions. Only `--replace` counted the titles that it left, and it named none.
- **Fix:** Every import names the rows whose titles have an earlier release's recipe, and gives the cure. It goes by the build's name, and so needs no probe. A dry run lists up to 10,000. A line in `wick status` was rejected: most such titles are sound, and it would ask for attention for years.
- **Test:** `TestAnImportNamesTheTitlesOfEarlierRecipes`.
- **Cost:** None. It can't say which of those titles have a fault.
