# A restore missed a folder of the archive

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A cluster got its `--archive` after its last backup, evicted most segments, and lost every folder. After the restore those segments gave 503, though the bucket had them.

**Cause.** A restore listed a folder in the ledger only if it had an object with no record. Here the backup recorded every segment, on disks, and repair asks only listed folders.

**Fix.** A restore lists every folder that the cluster has in its location.

**Test.** `TestARestoreListsAFolderWhoseSegmentsTheBackupRecordsOnDisks`.

**Cost.** A read that misses asks one more folder for each lost history.
