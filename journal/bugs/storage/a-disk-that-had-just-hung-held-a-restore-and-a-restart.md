# A disk that had just hung held up a restore and a restart

**Found by** a review of [an earlier fix](one-hung-disk-hung-imports-and-restores.md), by a model.

**How it showed.** A restore waited for a disk that hung after the backup was unpacked. A node whose disk had been frozen a moment before took a restart, though it could not have started again.

**Cause.** A restore looked at the disk only while it unpacked. A restart went by the last probe, and an idle disk is written only every 10 s, and counts as stalled 5 s later.

**Fix.** A restore answers 503 once the disk has been stalled for 10 s, at any step, and the command goes on at another node. A shorter stall is waited out, since a repeat lists the archive from the start. A restart first writes to the disk, and is refused if that stalls.

**Test.** `TestARestoreGoesOnElsewhereIfTheDiskHangsAfterTheUnpacking`, `TestANodeWhoseDiskHasOnlyJustHungRefusesARestart`.

**Cost.** One small write for each restart. The abandoned restore runs to its end when the disk is back, as one does whose client has hung up. No test of a disk can foresee a hang that begins after it, so such a node is down until its disk is back.
