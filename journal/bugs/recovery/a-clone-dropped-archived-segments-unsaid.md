# A clone dropped archived segments, and did not say so

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A backup was restored into a new cluster at another S3 endpoint. The evicted segments got no record, and the restore reported success. Straight after a founding, it claimed that the cluster had no `--archive`.

**Cause.** A missing bucket counts as empty, and the restore passed over missing objects uncounted. It also did not wait for a new cluster to list its own folder.

**Fix.** The restore says how many archived segments it could not find, and waits up to 20 s for its own folder.

**Test.** `TestACloneRecordsOnlyTheObjectsThatItHasCopied` and `TestACloneCopiesThoughItsFolderIsListedOnlyAMomentLater`.

**Cost.** None.
