# A row lifted another cluster's deletion

- **Found by:** [a trial of restricted films from the manual](../../trying-to-air-a-restricted-film.md#a-third-trial), by a model.
- **How it showed:** A title was deleted, and that cluster's backup was restored into another. There an operator's row, or an old export, put the film on air with no `--undelete`. On three real nodes, four rows of four did.
- **Cause:** Another cluster's tombstones are dropped, so that they delete nothing. The import told a deleted id only by its tombstones.
- **Fix:** The merge already kept the decision "deleted". `TitleState.Deleted` now reads it, and every rule of the import asks that one field. So an undeletion in the copy also asks about dates, staging and removed tracks, and gets new URLs.
- **A wrong guess:** It was left open because the notes on a title's files don't say whether it was deleted or lost. They don't, but its `Access` does.
- **Tests:** `TestNoImportAirsAFilmThatARestoredClusterHadDeleted` and `TestAnUndeletionInARestoredClusterAsksWhatItWouldInTheFirst`.
- **Cost:** In the copy, a folder that still has the film's file has a bad row, as it has in the first cluster. It used to be passed over.
