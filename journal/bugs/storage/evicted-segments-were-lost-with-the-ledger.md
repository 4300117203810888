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

## Objects without a label
These were still judged by their folder alone, so a recovery with a backup from after a return to snapshots could mix two cuts. But a backup has a record of everything that its own ledger had evicted. An object that is older than the backup, and has no record in it, is therefore from a ledger that was rolled back.

- **Fix:** A backup names a time that the bucket's own clock had reached, which the node knows from reading its probe back. An object without a label is taken only if it is no older. No node's clock takes part.
- **Test:** `TestARecoveryAfterAReturnToSnapshotsTakesNoUnlabelledObjectOfTheLostMedia`, whose bucket now has times, `TestABackupHasTheBucketsTime` and `TestArchive/a_listing_gives_every_record`.
- **Cost:** One field in a backup of version 4. Such an older object is passed over even if its media was the same. It stays in the bucket, and its segment is encoded again.

## Still open
The time is missing in a backup from 0.3, or from a node that had not read the bucket since it started: `TestABackupThatLacksTheBucketsTimeTakesNoUnlabelledObjectOfTheLostMedia`. It proves nothing if the backup is from before the return, since the other media's objects are then newer too. In those cases the backup and the bucket look exactly as they do when the object is right, and to refuse it loses a saved segment whose source may be gone. Only an encode could tell the two apart, and that was not tried. Nor was a label in an object of its own, which would cover stores without metadata, but nothing that 0.3 wrote.
