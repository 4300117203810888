# Crossed dates stopped imports

- **Found by:** a review of the code, by a model, which then showed it on real processes.
- **How it showed:** After a restore a title ended before it began, and every import that listed it was refused.
- **Cause:** The restore took the later start and the earlier end without looking at both.
- **Fix:** If they would cross, it keeps the cluster's dates and withdraws the title.
- **Test:** `TestDatesThatWouldCrossWithdrawTheTitle`.
- **Cost:** None.
