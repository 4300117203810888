# A worker that had missed a rotation exited during a recovery

- **Found by:** an independent test of an unreleased fix, by a model.
- **How it showed:** Every ledger was lost. The worker exited if it returned before the restore, or if the backup was older than the rotation.
- **Cause:** Only ledgers and backups had the rotations' signatures, and the worker took an empty ledger's list for the last word.
- **Fix:** The files of decisions keep the signatures too. A node that is not current, or awaits its backup, sends its list with 503, and the worker then keeps trying.
- **Test:** `TestAWorkerFollowsARotationThatNoRestoredBackupHas`, `TestAWorkerThatSleptThroughARotationWaitsForARecovery`.
