# A read did not match its place

- **Found by:** an independent test of the catalogue, by a model.
- **How it showed:** A read with `stale=1` carried a newer place than its body, so a release undid a withdrawal that it never saw. A page of `GET /titles` showed half of one change. `/search` and `/tokens` answered from the past at a node that was cut off.
- **Cause:** The place came from the store, which has an entry before the cache of titles drops the old one. A page read each title from the live store. The two lists took no barrier.
- **Fix:** A place is at most the index that readers can see. A page and a backup come from a snapshot that was taken between large changes. Both lists take a barrier.
- **Test:** `TestAPlaceIsNeverNewerThanWhatIsReadAfterIt`, `TestAPageShowsAllOfAChangeOrNone`, `TestANodeThatIsCutOffListsNothingFromThePast`.
- **Cost:** `/search` needs a majority unless it has `stale=1`, as the page's has.
