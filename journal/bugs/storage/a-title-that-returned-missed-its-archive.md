# A title that was imported again missed its archived segments

- **Found by:** a review of the recovery's search of the archive, by a model.
- **How it showed:** A recovery lost a title whose segments were evicted. After a new import they were encoded again, so a faulty encoder could give a saved segment other bytes.
- **Cause:** The archive was searched once, for the titles that the ledger had then.
- **Fix:** While the archive has names that the ledger lacks, a setting holds the version of the catalogue that it has been searched for. The keeper lists each track that returns. While it is behind, a save first looks for its own segment. Disks make all saves wait in that case, but a large archive would then stop them for hours. A restore whose listing failed leaves the whole search to the keeper.
- **Test:** `TestATitleThatIsImportedAgainGetsItsEvictedSegmentsBack`, `TestASaveFindsAnEvictedSegmentBeforeTheSearchDoes`.
- **Cost:** A keeper lists the archive's names once after its start. A save takes one more request while the search is behind, for up to 1 s.
- **Still open:** A save does not wait for a bucket that is down, and only the present location is searched.
