# A second header on a spoiled line went unseen

- **Found by:** an independent test of [the fix for joined catalogues](rows-were-read-under-the-wrong-header.md) on a real cluster, by a model.
- **How it showed:** With `--skip-bad`, the second file's embargoed film still played if the first file had no final newline, or if both had a byte order mark and quoted cells. And a repeat of the header with one more comma refused the file, which that fix had caused.
- **Cause:** It looked only at whole cells. In one case the first heading is glued to the row before it, and in the other the line can't be cut into cells.
- **Fix:** A line that gives no id is cut loosely, without its quotation marks. It is a header if it names `id` and `source` or `duration`, of which one may be glued to other text. If it ends in the first header it is only a bad row, since the rows below it are read rightly. Empty cells after a repeated header don't count.
- **Test:** `TestASecondHeaderIsFoundThoughItsLineIsSpoiled`, `TestARepeatOfTheHeaderSpoilsNoMoreThanItsOwnLine`.
