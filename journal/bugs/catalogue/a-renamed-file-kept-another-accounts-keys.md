# A renamed file kept another account's keys

- **Found by:** an independent test of imports, by a model.
- **How it showed:** A folder's import with a new account at the key server succeeded, and left a renamed film with the old account's keys. The report was of a film that played in clear. Titles that the last two releases protected did not, after a rename.
- **Cause:** The key server was asked to confirm keys only for the rows' own ids.
- **Fix:** It is asked for the title that has a row's file too.
- **Test:** `TestAListingWithAnotherAccountForARenamedFileIsRefused`.
