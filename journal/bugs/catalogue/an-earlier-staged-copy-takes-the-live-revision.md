# An earlier staged copy takes the live revision

- **Found by:** an independent test of renewed URLs, by a model.
- **How it showed:** A copy of the live master was staged, and then another master. An import renewed the copy's URL. After a discard the copy was erased, and live viewers got 500.
- **Cause:** A row is compared with the newest revision and the live one. It has the live master's content, so it passes for a move of that.
- **Fix:** None was tried.
- **Test:** `TestTheRenewalOfAnEarlierStagedCopyLeavesTheLiveFile`, which is expected to fail.
