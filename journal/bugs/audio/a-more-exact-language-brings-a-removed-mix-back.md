# A more exact language brings a removed mix back

- **Found by:** an independent test of corrected dubs, by a model.
- **How it showed:** A dub was added with `--language fr`, and its German mix was removed. Its correction was added with `fr-CA`, and German played again.
- **Cause:** A language that is given must equal a wanted mix's label or tag, or the file counts as another dub.
- **Fix:** None was tried.
- **Test:** `TestARemovedMixStaysOutWhenItsCorrectionHasAMoreExactLanguage`, which is expected to fail.
