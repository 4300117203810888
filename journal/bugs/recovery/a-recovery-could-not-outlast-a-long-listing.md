# A recovery could not outlast a long listing

- **Found by:** an independent test of an unreleased fix, by a model.
- **How it showed:** `wick recover --no-backup` failed after 10 minutes of listing the archive, and a repeat began at the first page. Viewers kept getting 503. If the bucket was down, only a node's log said so.
- **Cause:** The [new search](a-recovery-served-before-it-searched-the-archive.md) ran under the command's time limit, and ended with its request.
- **Fix:** As in a restore, the search has no time limit, the node finishes even if the command is interrupted, and the command reports a search that failed.
- **Test:** `TestARecoveryWithNoBackupWaitsOutALongSearch`, `TestAReopeningOutlastsItsRequestAndReportsAFailedSearch`.
- **Cost:** The cluster still stays closed for the whole listing. If the node freezes meanwhile, the command waits until you interrupt it.
