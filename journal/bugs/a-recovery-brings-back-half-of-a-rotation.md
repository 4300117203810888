# A recovery brings back half of a rotation (open)

**Found by** an independent test of recoveries, by a model.

**How it showed.** The ledgers went back to the middle of `wick secret rotate`. After the restore of a later backup, `wick status` still called the rotation unfinished, so the nodes trusted the old authority. The old file's own commands failed, since it does not trust the nodes.

**Cause.** No merge carries the list of trusted authorities.

**Fix.** None was attempted. A restore could drop each authority that the backup has a successor of and no longer lists. But machines that went back with their files still run under the old one, so the restore could end its own majority. And a holder of the old secret may have read the new token by then. A second rotation, which the status asks for, settles both.

**Test.** `TestALaterBackupEndsARotationThatARecoveryBroughtBack`, which is expected to fail.
