# Evicted segments were lost with the ledger

- **Found by:** a review of the code, by a model, which then showed it on real processes.
- **How it showed:** Segments that were saved and evicted after the backup counted as unsaved, though the bucket had them.
- **Cause:** Only a record led to an object.
- **Fix:** A restore ends by listing the folder of the backup's history, and records what it finds of the backup's titles. An object's name has its hash, but not which media the title had, so other titles are left alone.
- **Test:** `TestSegmentsThatWereEvictedAfterTheBackupAreFoundInTheArchive`, `TestArchive/a_listing_gives_every_record`.
- **Cost:** One request for each 1,000 objects, after the cluster serves again.

An independent test of the operator's tools found that a restore skipped the listing after a return to snapshots, since the ledger had seen the backup. That stays open: `TestEvictedSegmentsAreFoundAfterAReturnToSnapshots`. Listing at every restore was tried, and undone when an independent test of that fix got two cuts in one revision. After a return to snapshots, one folder has the objects of both timelines, which may give one id to two films: `TestABackupFromAfterAReturnToSnapshotsTakesNoObjectOfTheLostMedia`. By the code, a recovery with a backup from after such a return can mix them too. That has not been run.

The folder of a history between two recoveries is still left alone: `TestSegmentsThatWereEvictedBetweenTwoRecoveriesAreFound`. Nothing in it shows that this history restored the same backup. If it gave an id to other media, listing it would serve another film's segments under the title. A fix needs each folder to name its titles' media.
