# An election forgot a given-up node's long lease

- **Found by:** an independent test of the core, by a model.
- **How it showed:** A withdrawal returned while a node that a recovery had given up still served, though the backup knew of its lease of 2 minutes.
- **Cause:** The leader recorded that lease's end after the default 30 s, before the backup had come.
- **Fix:** No lease is recorded as ended while the cluster waits for its backup.
- **Test:** `TestNodesThatWereGivenUpAreWaitedForAsLongAsTheBackupSays`.
- **Cost:** An election before the restore begins the wait again.
