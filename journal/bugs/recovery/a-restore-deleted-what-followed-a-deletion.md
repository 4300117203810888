# A restore deleted revisions that had followed a deletion

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** The ledgers returned from snapshots of 0.3, and a current backup was restored. It deleted a title that had been undeleted since, and one whose old revision had been deleted.
- **Cause:** A ledger of version 3 has no trail, so after 32,768 changes its own later backup looks unrelated. The restore took any deletion for later than an unrelated backup. Under version 3 a disk's mark of an old revision also became a deletion of the whole title.
- **Fix:** A deletion reaches the later revisions of an unrelated backup only if it was made under version 4, and the backup lacks its mark and so can't descend from it. Otherwise the title comes back withdrawn, and the restore names it. A disk's marks delete a whole title only on condition that no node has reported a spent revision since, and that the version has not risen. If a later revision is known, they withdraw the title, and delete their own revision under version 4.
- **Test:** `TestARestoreDeletesNoRevisionThatMayHaveFollowedADeletion`, `TestADisksMarkBuriesNoRevisionThatAnotherNodeReportsMeanwhile`, `TestADisksMarksDeleteATitle`.
- **Cost:** The operator must release such a title, or delete it again.

The first fix changed only the restore, and the tester's case still lost a title. The likely cause, from the code: every node sent the whole deletion, and a later one buried the revision that another node had just reported as served.

The second let no disk's mark delete a whole title. An independent test of storage, by a model, found two regressions: an undeleted title came back withdrawn, and while a lost member held the cluster at version 3, a release played a deleted title. The condition replaced it.

The same test found that the first fix went too far: a title that was deleted after `wick recover --no-backup` came back withdrawn from a late restore. A deletion now also counts as the later if it took a revision that only the disks knew, or followed the end of a recovery that took in their notes, and the backup's mark raises no doubt if the cluster was recovered into another history: `TestADeletionAfterARecoveryFromNothingOutlastsALateRestore`. That misjudges, as before, a return to snapshots across a second loss of every ledger.

**Still open.** Version 3 can delete a current revision only with all later ones. So one that has a known successor is only withdrawn until the version rises, and a release plays it: `TestADisksMarkBuriesNoRevisionThatAnotherNodeReportsMeanwhile`. To refuse that release was not tried.

The return to snapshots across a second loss of every ledger is open too. `deletionOf` takes a cluster that was recovered into another history for the later of the two, though the backup's recovery may have followed it. The restore then deletes an undeleted title: `TestARestoreOntoSnapshotsFromBeforeASecondRecoveryKeepsAnUndeletedTitle`. No fix was tried.
