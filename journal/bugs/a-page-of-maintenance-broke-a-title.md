# A page of maintenance broke a title

- **Found by:** an independent test of connectors, by a model.
- **How it showed:** A source's server redirected to its own `/maintenance.html` for 4 s. Viewers got 500 for 30 s, and the title was called changed, since the page had another size.
- **Cause:** Only a temporary redirect that was not followed counted as a passing fault.
- **Fix:** What a temporary redirect leads to is not the file if it is HTML, or too short for the range. A 303 counts as temporary too.
- **Rejected:** To doubt every other size behind a temporary redirect. Some servers always redirect so, and a file that was really replaced there could never be seen as changed.
- **Test:** `TestAPageOfMaintenanceIsNoChangeOfTheFile`.
- **Cost:** None. A short page that is not HTML still passes for a change, if the file's first block is asked for.
