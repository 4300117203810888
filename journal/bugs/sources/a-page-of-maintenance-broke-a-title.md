# A page of maintenance broke a title

- **Found by:** an independent test of connectors, by a model.
- **How it showed:** A source's server redirected to its own `/maintenance.html` for 4 s. Viewers got 500 for 30 s, and the title was called changed, since the page had another size.
- **Cause:** Only a temporary redirect that was not followed counted as a passing fault.
- **Fix:** A reply that begins as HTML is not the file. Nor is what a temporary redirect leads to, if it is too short for the range. A 303 counts as temporary too.
- **Wrong guess:** The first fix went by `Content-Type`, and only behind a redirect. The original case still failed: its server sent no type, and could also send the page in the file's place.
- **Rejected:** To doubt every other size behind a temporary redirect. Some servers always redirect so, and a file that was really replaced there could never be seen as changed.
- **Test:** `TestAPageOfMaintenanceIsNoChangeOfTheFile`.
- **Cost:** A file that is replaced by a page for good is tried again for ever, and its title is not called broken. A short page that is not HTML still passes for a change, if the file's first block is asked for.
- **Found next, by an independent test of this fix:** TTML in a bucket that began with a comment passed for a page, which broke its title. Only the film is now judged so (`TestASidecarThatBeginsWithACommentIsNoWebPage`). And a page that began with a byte order mark was missed, so behind a temporary redirect its type counts too.
