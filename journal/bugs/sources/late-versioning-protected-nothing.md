# Late versioning protected nothing

- **Found by:** a review, by a model.
- **How it showed:** Versioning was turned on after an import, the master was overwritten, and the title broke.
- **Cause:** The record had no version, so none was asked for.
- **Fix:** If the key has another file, the version called `null` is tried, and taken if it has the imported ETag and size.
- **Test:** `TestVersioningThatBeganAfterTheImportKeepsTheTitle`.
- **Cost:** Two requests for each block of such a title.
