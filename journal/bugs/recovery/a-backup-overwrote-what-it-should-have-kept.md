# A backup overwrote what it should have kept

- **Found by:** an independent check of recoveries, by a model. A review and a test of the tools, by models, found the other files.
- **How it showed:** The nightly job ran between a recovery and its restore, and replaced the only record of a withdrawal and a revocation. A backup also replaced the cluster file, a damaged backup and another cluster's, and did not sync its folder.
- **Cause:** The comparison counted only titles, segments and deletions, and took a file that it could not read for worthless.
- **Fix:** A cluster that awaits its backup makes none. A file is replaced only if it is empty, or is shown to be this cluster's and has no decision that a restore would take over. The folder is synced.
- **Test:** `TestABackupReplacesOnlyAnOlderOneOfItsCluster`, `TestABackupReplacesNoFileButAnOlderBackupOfItsCluster`, `TestADraftObeysOnlyTheClusterFileAndDestroysNothing`. No test covers the sync, which was checked with strace.
- **Cost:** A damaged backup, one from 0.1, and one from 0.2 that is over 32,768 changes old must be moved away by hand.
