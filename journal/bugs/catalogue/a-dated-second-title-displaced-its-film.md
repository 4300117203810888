# A second title with a date displaced its film

- **Found by:** an independent test of [an earlier fix](one-import-restricted-a-new-file-and-aired-it.md) on a real cluster, by a model.
- **How it showed:** A catalogue gave one master to `pier`, named like the file, and to "Pier at the festival", with a licence's end. If both were new, `pier` was passed over. If both existed, `--replace` was refused. With a date on each, the refusal advised a row that the file had.
- **Cause:** That fix took a row that is named like its file for a scan's, and any date of the other row for a restriction that must bar it.
- **Fix:** It bars nothing if the two titles share a master already. Nor does a future end of a title that has a name of its own: that part is undone. An embargo, an expiry, a withdrawal, or the end of a title with the same name or none still bars the row, since a leak is worse than a note or a refusal. Both now say how to get the two titles.
- **What lost:** To refuse the catalogue with the future end. It would leak nothing, but both titles may play today, and older manuals allowed it.
- **Test:** `TestOneImportGivesAFileToAFilmAndToASecondTitleWithDates`.
- **Still open:** So a scan's row can outlast such a licence: `TestALicencesEndReachesAListedRowOfTheSameImport`. And as before that fix, the order matters. If the dated row is committed first, the ledger has the file, and the other is passed over, or its `--replace` is refused. That happened in 2 of 5 imports of new pairs. To overrule the ledger there would air more files, and was not tried.
