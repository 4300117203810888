# Full disks refused viewers who were watching

- **Found by:** a check of the journal and the manual against the promises, by a model.
- **How it showed:** Once fewer than two nodes took copies, every request for an unsaved segment got 503 after 2.5 s, however much buffer its player had.
- **Cause:** The queue reported a want of room as a failure of the segment, which origins pass on to anyone.
- **Fix:** It is a hold-up. So origins refuse only newcomers, and take the reason from the coordinator's view.
- **Test:** `TestAViewerWhoIsWatchingIsNotRefusedForFullDisks` and `TestFullDisksRefuseOnlyANewcomerAndAreGivenAsTheReason`. `TestJobThatNoWorkerCanTakeIsRefusedAnewUntilOneCan` now has workers that are out of service, where it had disks that take no copy.
- **Cost:** If no room comes, the 503 is 30 s late, and its reason is `timeout`.
- **Rejected:** Keeping the failure, and having origins ignore it while the view says that the disks are full. The view can clear before the job moves, so viewers would be refused just as room returns.
- **Still open:** That last 503 (`TestAViewerWhoIsWatchingOutwaitsDisksThatStayFull`). A 200 means that a segment is saved, nothing can be, and fronts and players end a longer wait themselves. No fix is possible within that promise.

What is called open above was taken up later: see [unsaved-bytes.md](../../unsaved-bytes.md).
