# Evicted segments were lost with the ledger

- **Found by:** a review of the code, by a model, which then showed it on real processes.
- **How it showed:** Segments that were saved and evicted after the backup counted as unsaved, though the bucket had them.
- **Cause:** Only a record led to an object.
- **Fix:** A restore ends by listing the folder of the backup's history, and records what it finds of the backup's titles. An object's name has its hash, but not which media the title had, so other titles are left alone.
- **Test:** `TestSegmentsThatWereEvictedAfterTheBackupAreFoundInTheArchive`, `TestArchive/a_listing_gives_every_record`.
- **Cost:** One request for each 1,000 objects, after the cluster serves again.
