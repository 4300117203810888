# Any old backup counted as the cluster's own

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** In a cluster that was ever recovered, another cluster's backup from 0.2 deleted titles and revoked tokens, and its own older one revived a revoked admin token.
- **Cause:** A backup that names no cluster was taken for the awaited one whenever the history came from a recovery, which it does for ever.
- **Fix:** It is the cluster's own if the two share a nonce. Otherwise it deletes no title, and revokes only while a backup is awaited. If two rotations of the admin token can't be ordered, a new token replaces both. Another cluster's backup ends no recovery.
- **Test:** `TestABackupThatNamesNoClusterDeletesOnlyWhereItIsShownToBelong`, `TestOfTwoRotationsWithoutAnOrderNeitherHolds`, `TestAnotherClustersBackupEndsNoRecoveryAndErasesNoCopies`.
- **Cost:** A backup from 0.1 has no nonces, so it only withdraws the titles that it has deleted.
