# More ignored columns let a film play

- **Found by:** an independent test of catalogues on a real cluster, by a model.
- **How it showed:** `9999-12-31` under `removed_until` and eleven such headings was taken for "never expires". `published=never`, `release_date=on hold`, `do_not_publish=yes` and others passed too, while `do_not_publish=no` was refused.
- **Cause:** The fix that lets `valid_to=9999-12-31` through took any `until` for an expiry, unless a list had its word. The other lists lacked words too.
- **Fix:** The lists have those words, and "never" restricts under a state or a start, unless its heading begins with "last". No list is complete.
- **Test:** `TestMoreWaysToKeepAFilmOffAirAreFound`.
- **Still open:** `restriction=worldwide`, which can as well mean that the film may play anywhere, as it does under `Geo restrictions`: `TestARestrictionThatIsWorldwideIsFound`. No fix was tried.
