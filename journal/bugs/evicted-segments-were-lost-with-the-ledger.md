# Evicted segments were lost with the ledger

- **Found by:** a review of the code, by a model, which then showed it on real processes.
- **How it showed:** Segments that were saved and evicted after the backup counted as unsaved, though the bucket had them.
- **Cause:** Only a record led to an object. An object's name has its hash, but not which media the title had.
- **Fix:** Each object's metadata has a label of its title's plan. A restore ends by listing every folder of the cluster, and records an object only if its label matches the plan that the id has now.
- **Test:** Those in `backup/evicted_test.go`, `TestALabelMatchesOnlyWhatIsShownToBeTheSameMedia` and `TestArchive/a_listing_gives_every_record`.
- **Cost:** At each restore, after the cluster serves again, one request for each 1,000 objects and one for each object that has no record. If a source had no digest on one side and was touched in between, its objects are not taken until an import has brought its record up to date and the restore is repeated.

## What failed
The first fix guessed the media from the folder: it took the backup's titles from the folder of the backup's history. That missed what was evicted before a return to snapshots, or between two recoveries, as an independent test of the operator's tools found. Listing at every restore was tried next, and undone when an independent test of that fix got two cuts in one revision: after a return to snapshots, one folder has the objects of both timelines. A recovery with a backup from after such a return mixed them too.

One label for each title in a folder would save requests, but would vouch for objects that an earlier release had put beside it.

## Still open
Release 0.3 wrote no labels, so what it evicted after the backup is not taken: `TestSegmentsThatAnEarlierReleaseEvictedAfterTheBackupAreFound`. The first fix took those. But nothing tells such an object from one of another film under the same id, short of encoding the segment again, which is what happens to an unsaved one anyway.
