# A brief split was overwritten, and two foundings were joined

- **Found by:** a review of the fix for old folders, and a review of the first release's histories, each by a model.
- **How it showed:** Founders on old folders confirmed a few entries alone. When the sides met after a compaction, a snapshot replaced them. A folder from an earlier founding by 0.1 was readmitted, and went on from its own entries with the cluster's.
- **Cause:** Entries were compared only after a large change of members, and only if the other log reached back that far.
- **Fix:** Every copy that follows a readmission, a lag or a change of members compares the asker's last 16 committed entries, and its ledger's footprint. That is the last stretch of the trail which restores already use: a term, its first nonce and the index of its last. The trail is in snapshots, so no compaction ends it. Every start commits a nonce, so a side that ran at all has a stretch of its own. A node that is contradicted keeps its folder and serves no more.
- **Why it accuses no sound node:** The source has applied at least as much as the asker, and the trail depends on nothing but the log. The copy of a roll call's best log compares nothing, since its source may have applied less.
- **What stays open:** A ledger from before version 4 has no trail, and one of 0.1 no nonce. Once the other log is compacted, nothing that the two hold shows whether they agreed. And after a roll call, a node takes appends by index and term without a copy, so two foundings by 0.1 can still be joined then.
- **Rejected by reasoning:** A comparison with the first leader after a roll call. That leader has committed nothing yet, and can't until its followers have finished comparing. It may also be the stranger itself, which would stop every sound node. That needs a vote on which history is the cluster's, and 0.1 to 0.3 could not take part in one during an upgrade.
- **Test:** `TestABriefSplitKeepsItsEntriesThoughTheLogsAreCompacted`, `TestEqualIndexAndTermJoinNoTwoLogs`, `TestTwoFoundingsByTheFirstReleaseAreToldApart`, `TestAFootprintIsContradictedOnlyByAnotherLog`. `TestTwoFoundingsByTheFirstReleaseAreToldApartAfterAPowerCut` is expected to fail.
- **Cost:** Both sides of a copy read 16 entries. The request has one more field, which older releases pass over.
