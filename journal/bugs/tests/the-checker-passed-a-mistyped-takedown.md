# The checker passed a takedown whose title was mistyped

- **Found by:** a review of the checker, by a model.
- **How it showed:** `wick check --taken-down flim=43s-` passed, though `film` had played after its takedown. So did `--withdrawn` and `--replaced`.
- **Cause:** The ids of nodes were checked against the record, and those of titles were not. An id that matches no request breaks nothing.
- **Fix:** The command refuses a title that no viewer asked for, and a revision that is no number. Any revision of a title that was asked for is allowed, since one that was rightly never served leaves no trace.
- **Test:** `TestAChangeOfATitleThatNoViewerAskedForProvesNothing`.
- **Cost:** A record has no list of the catalogue, so a true title that no viewer picked is refused too. Nothing could be checked of it.
