# A hung ledger disk went unnoticed

- **Found by:** an independent test of recoveries and disks, by a model.
- **How it showed:** A node had `segments` on a disk of its own, and the disk with its log and ledger hung. The status, the metrics and `/readyz?for=commands` showed nothing. A restore at that node never ended, and `wick restart` stopped it for good.
- **Cause:** Only the store of segments was watched. The check for a ledger that stands still saw nothing, since the node went on applying entries.
- **Fix:** If the two disks differ, a sentinel touches and syncs the folder's mark every 10 s, and once more before a restart or a recovery. A hang of 5 s is a fault of the node's disk wherever one is reported or acted on.
- **Options that lost:** Timing the log's writes misses an idle cluster. Counting the node's copies as lost, as for a store that hangs, would keep viewers from segments that can be read.
- **Test:** `TestAHungLedgerDiskIsNoticedThoughTheSegmentsAreOnAnother`, `TestASentinelFindsAHangAndItsEnd`.
- **Cost:** One small sync every 10 s, only with two disks. The node takes no new copies while its ledger's disk hangs.
