# A viewer who had just begun was refused before its deadline

- **Found by:** an independent check of a record of clients' requests, by a model.
- **How it showed:** While a majority was frozen or cut off, requests for a viewer's second or third segment got 503 after 2.28 to 2.45 s. The deadline is 2.5 s.
- **Cause:** A start's wait for admission comes off its deadline. That was done for every request with a young ticket.
- **Fix:** It is done only for a request that may be a start.
- **Test:** `TestAWatchersDeadlineOwesNothingToItsAdmission`.
