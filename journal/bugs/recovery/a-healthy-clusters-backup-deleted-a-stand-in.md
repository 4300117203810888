# A healthy cluster's own backup deleted a stand-in title

- **Found by:** a check of recorded requests, by a model.
- **How it showed:** A stand-in went back to the length of a deleted revision. The next restore deleted the title.
- **Cause:** The new revision got no salt, since a discard's copy had kept its tracks alive. So it had the content that the old one's tombstone named.
- **Fix:** A stand-in is salted if its tracks were ever listed. And a tombstone does not delete a revision that lives beside it, which also brings such a title back from its backup.
- **Test:** `TestARevisionOutlivesTheTombstoneOfAnEarlierOneWithItsContent`, `TestRandomLossesAndMergesAgreeWithTheOracle`.
- **Cost:** Cluster version 7.
