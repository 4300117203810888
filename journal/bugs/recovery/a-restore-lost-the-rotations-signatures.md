# A restore lost the rotations' signatures

- **Found by:** an independent test of the latest fixes to recovery, by a model.
- **How it showed:** A worker was cut off during a rotation of the secret, the loss of every ledger, and a restore. It then trusted no member, and exited.
- **Cause:** The backup had [the signatures that a worker follows](../access/a-worker-that-missed-a-rotation-was-locked-out.md), but a restore did not copy that setting.
- **Fix:** A restore of the cluster's own backup adds those that the ledger lacks. A worker follows them in any order, since backups come in any order.
- **Test:** `TestARestoreBringsBackTheRotationsThatAWorkerMissed`.
- **Cost:** One more command in such a restore.
- **Later:** [The disks keep them too](../consensus/a-worker-exited-during-a-recovery.md).
