# A renamed file kept its old key

- **Found by:** a review of an earlier fix, by a model.
- **How it showed:** A folder's import with a new `--key` succeeded, and a title whose file had been renamed kept the old one.
- **Cause:** A row that is passed over was checked only for whether the title had any keys.
- **Fix:** It is refused unless the title has the keys that were asked for. So is a row with a title's earlier master.
- **Test:** `TestAListingWithAnotherKeyForARenamedFileIsRefused`.
- **Cost:** None.
