# Crossed dates stopped imports

- **Found by:** a review of the code, by a model, which then showed it on real processes.
- **How it showed:** After a restore a title ended before it began, and every import that listed it was refused. Two PATCHes at once did the same.
- **Cause:** The restore took the later start and the earlier end without looking at both, and each PATCH was checked before either was committed.
- **Fix:** If they would cross, it keeps the cluster's dates and withdraws the title. From version 4 the ledger refuses to cross dates. A title whose dates are crossed already can be changed in other ways.
- **Test:** `TestDatesThatWouldCrossWithdrawTheTitle`, `TestTwoChangesAtOnceCrossNoDates`.
- **Cost:** None.
