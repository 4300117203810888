# An import overwrote a digest

- **Found by:** a reading of the code, by a model.
- **How it showed:** A digest that was recorded while an import probed was replaced by the older record that the import had seen.
- **Cause:** The import's relocation did not say which record it replaced.
- **Fix:** It does, and the import looks again at any source whose record has changed.
- **Test:** `TestAnImportKeepsADigestThatCameWhileItRan`.
- **Cost:** A move takes twice the room in the log.
