# A second header with other names is only a bad row

This bug is open.

- **Found by:** an independent test of imports, by a model.
- **How it shows:** Two catalogues are joined, and the second header is `id,length,available_from`. With `--skip-bad`, the rows below it are read under the first header, and an embargoed film plays.
- **Cause:** A row counts as a header only if it names `id`, and `source` or `duration`.
- **Not tried:** To refuse any bad row with a cell that is a column's name. That would also refuse a file for a bad row about a film called "Source".
- **Test:** `TestASecondHeaderThatNamesFewOfWicksColumnsIsFound`, which is expected to fail.
