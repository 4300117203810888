# Freeing room made the only survivor forget its ledger

- **Found by:** an independent test of full disks, by a model.
- **How it showed:** n3 caught up by a snapshot on a full disk, and n1 and n2 then lost their folders. `wick recover` listed 8,001 titles on n3, and asked for room. With room, n3 restarted itself and had 10.
- **Cause:** The restart dropped the ledger in memory. That is harmless if the log can replay it, but the log of a node that took a snapshot into memory stays where it was.
- **Fix:** The node writes such a ledger to its disk before it restarts. The ledger is then ahead of the log, as after a crash in the middle of a copy, which a start already handles. If it does not fit after all, the node runs on and waits for more room.
- **Test:** `TestTheOnlySurvivorKeepsWhatItCopiedOnAFullDisk`, `TestASnapshotInMemoryOutlivesTheReturnToDisk`.
- **Rejected by reasoning:** Staying up while there is no leader. The cluster may need this node's vote in order to elect one.
- **Cost:** One write of the ledger, in place of the copy from a peer that followed the restart.
- **Left:** A survivor that crashes or is stopped before it has room still forgets. It had no vote, so it had confirmed none of that.
