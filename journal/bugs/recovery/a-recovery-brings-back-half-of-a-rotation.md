# A recovery brings back half of a rotation

**Found by** an independent test of recoveries, by a model.

**How it showed.** The ledgers went back to the middle of `wick secret rotate`. After the restore of a later backup, `wick status` still called the rotation unfinished, so the nodes trusted the old authority. The old file's own commands failed, since it does not trust the nodes.

**Cause.** No merge carries the list of trusted authorities.

**Fix.** A restore ends each authority that the backup has a successor of and no longer lists. Machines that went back with their files still run under the old one, and the restore would shut them out, perhaps with its own majority. So it first asks the members, and leaves the list alone if one runs under that authority, or if no majority answers.

The list is shortened and not removed, so `wick status` still asks for a rotation. A holder of the old secret may have read the signing keys between the recovery and the restore.

**Test.** `TestALaterBackupEndsARotationThatARecoveryBroughtBack`, `TestARestoreEndsNoAuthorityThatAMemberMayNeed`, `TestARestoreEndsNoRotationThatIsUnderWay`.

**Cost.** One call between nodes, which only a cluster of version 9 makes.

**Still open.** Until such a restore the old secret is trusted: `TestADiskEndsARotationThatARecoveryBroughtBack`. The disks' files say that a rotation began, and not that it ended. They could say both, which was not built. Each node merges its file as it starts, when the others may not answer yet, so the question to the members would have to be repeated in the background.

**Ended** when [only files came to say whom to trust](../../secret-rotation.md#the-third-design-only-files-say-whom-to-trust). The rest of this page is about the design before.
