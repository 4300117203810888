# A merge deleted a live title

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** A staged master was discarded, or old revisions were deleted. The ledgers then went back to snapshots or were lost. The title gave 404, webhooks heard `title.gone`, and neither a restore nor an import brought it back.
- **Cause:** The disks had the tombstones, but not the revision that outlived them. A title whose highest revision is deleted counted as deleted.
- **Fix:** The disks keep such titles whole, and a merge makes a living revision the newest. A title with none left is "not back yet", and any import brings it back. A restore mends a title that was left with revisions. See [the design](../../what-is-on-air.md).
- **Test:** `TestRandomLossesAndMergesAgreeWithTheOracle`, `TestATitleThatADiscardDeletedComesBackFromAnyBackup`, `TestATitleWhoseLastRevisionIsLostIsNotDeleted`.
- **Cost:** Cluster version 7, and a larger file on each disk.
