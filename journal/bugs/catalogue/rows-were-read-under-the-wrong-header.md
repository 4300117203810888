# Rows were read under the wrong header

- **Found by:** an independent test of catalogues on a real cluster, by a model.
- **How it showed:** Two catalogues were joined with `cat`, and imported with `--skip-bad`. The second one's embargo became a title's name, and the film played.
- **Cause:** A header that differs from the first was one bad row, and the rows below it looked good.
- **Fix:** It refuses the whole file. A repeat of the same header is still skipped. A row counts as a header only if it names the required columns, and has a column's name where its id should be, since `id` is also the code for Indonesian.
- **Test:** `TestTheRowsBelowASecondHeaderAreNotReadUnderTheFirst`.
