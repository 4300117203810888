# A stray quotation mark swallowed rows

- **Found by:** an independent test of clients and connectors, by a model.
- **How it showed:** With `--skip-bad`, 50 good rows after `"Weird Al` were in no count or list, and their licences did not end. Two stray marks merged three rows with no error.
- **Cause:** The reader went on from where the quoted cell failed.
- **Fix:** It goes on from the next line. A cell that holds what looks like a whole row is a bad row too.
- **Test:** `TestAStrayQuotationMarkSpoilsOnlyItsOwnRow`.
- **Cost:** A true cell of several lines is refused if one of them reads as a row.
