# Evicted segments were lost with the ledger

- **Found by:** a review of the code, by a model, which then showed it on real processes.
- **How it showed:** Segments that were saved and evicted after the backup counted as unsaved, though the bucket had them.
- **Cause:** Only a record led to an object. An object's name has its hash, but not which media the title had.
- **Fix:** Each object's metadata has a label of its title's plan. A restore ends by listing every folder of the cluster, and records an object only if its label matches the plan that the id has now.
- **Test:** Those in `backup/evicted_test.go`, `TestALabelMatchesOnlyWhatIsShownToBeTheSameMedia` and `TestArchive/a_listing_gives_every_record`.
- **Cost:** At each restore, after the cluster serves again, one request for each 1,000 objects and one for each object that has no record. If a source had no digest on one side and was touched in between, its objects are not taken until an import has brought its record up to date and the restore is repeated.

## What failed
The first fix guessed the media from the folder: it took the backup's titles from the folder of the backup's history. That missed what was evicted before a return to snapshots, or between two recoveries, as an independent test of the operator's tools found. Another found that a restore which was repeated after an outage of the bucket did not list it. Listing at every restore was tried next, and undone when an independent test of that fix got two cuts in one revision: after a return to snapshots, one folder has the objects of both timelines. A recovery with a backup from after such a return mixed them too.

One label for each title in a folder would save requests, but would vouch for objects that an earlier release had put beside it.

To take no object without a label was tried too. The case that first showed the bug then lost all its segments again, since its mock of a bucket keeps no metadata. So would a cluster whose objects are from 0.3.

## Still open
An object without a label is still judged by its folder, as in the first fix, with that fix's gaps. It can mix two cuts: `TestARecoveryAfterAReturnToSnapshotsTakesNoUnlabelledObjectOfTheLostMedia`. A label in an object of its own would cover stores without metadata, and was not tried. Nothing can label what 0.3 wrote.
