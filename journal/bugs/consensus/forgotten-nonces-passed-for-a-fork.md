# Forgotten nonces passed for a fork

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** A backup of 0.4 that was 33,000 changes old withdrew a released title, and revoked a later token. A node that had been rolled back to 0.4 did not get ready at the next upgrade.
- **Cause:** Versions before 6 kept only the last 32,768 nonces, and a log with none in common counted as a fork.
- **Fix:** Such a backup is a fork only if it has a restriction or a credential that the ledger lacks. A disk's file is none if 0.4 has run beside it since. Admin tokens are compared by value.
- **Test:** `TestABackupWhoseNoncesAreForgottenIsAForkOnlyIfItHasNews`, `TestAFileFromBeforeARollbackIsNoFork`.
- **Cost:** None.
