# A column of dates was ignored

- **Found by:** an independent test of features, by a model.
- **How it showed:** A title with a `release_date` in 2031 played at once. A date such as 30/01/2026 was refused as ambiguous.
- **Cause:** Unknown columns were dropped in silence, and every date with its year last was refused.
- **Fix:** An import names the columns that it ignores. Such a date is read if it, or else the file's other dates, can have only one order.
- **Test:** `TestUnknownColumnsAreNamed`, `TestADateWithItsYearLastIsReadOnlyWhereItsOrderIsProved`.
- **Cost:** None.
