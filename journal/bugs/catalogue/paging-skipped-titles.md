# Paging skipped titles that nobody had touched

- **Found by:** an independent test of viewers, fronts and the API, by a model.
- **How it showed:** When a page's last title was lowered, 895 of 999 titles were never listed. When it was deleted, the next page was 404.
- **Cause:** The cursor was an id, and the next request went on from that title's new place.
- **Fix:** The cursor holds the popularity too. Its twin was in the ledger: a page could hold a title that was read after it had moved, and the search index and the planner went on from there. Such a title is now left out of the page.
- **Test:** `TestPagingListsEachUntouchedTitleOnce`. The twin is a race inside one call, and has no test.
- **Cost:** The new cursor is given from cluster version 4, since an older node takes only an id.
