# A long cell still hides some restrictions

- **Found by:** an independent test of [an earlier fix](a-long-cell-hid-a-restriction.md), by a model.
- **How it showed:** A `status_text` of "Taken down after a complaint by the rights holder" was imported, and so were long lists of intervals and of dates in Chinese characters. Short ones are refused. That fix also refuses some harmless long states, such as "Published. Archive print restored".
- **Cause:** To spare prose, a long cell is searched only for a few forms of date, and for a state only if its heading ends in one.
- **Fix:** None was tried.
- **Test:** `TestALongCellHidesNothingThatAShortOneShows`, which is expected to fail.
