# A deep copy of a restricted film got a title

- **Found by:** an independent test of folders' imports, by a model.
- **How it showed:** A copy 33 folders below the imported one played, though its film was withdrawn.
- **Cause:** A row counts as a listing's if its path gives its id. That search stops after 32 names, and the row then passed for an operator's.
- **Fix:** A named row whose path is deeper than the search counts as a listing's. To search on would cost the square of the path's length.
- **Test:** `TestACopyOfARestrictedFilmIsKnownAtAnyDepth`.
- **Cost:** A second title of a file that deep needs a row with no name.
