# A restore deleted revisions that had followed a deletion

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** The ledgers returned from snapshots of 0.3, and a current backup was restored. It deleted a title that had been undeleted since, and one whose old revision had been deleted.
- **Cause:** A ledger of version 3 has no trail, so after 32,768 changes its own later backup looks unrelated. The restore took any deletion for later than an unrelated backup. Under version 3 a disk's mark of an old revision also became a deletion of the whole title.
- **Fix:** A deletion reaches the later revisions of an unrelated backup only if it was made under version 4, and the backup lacks its mark and so can't descend from it. Otherwise the title comes back withdrawn, and the restore names it. A disk's mark never deletes a whole title: under version 3 it withdraws a current revision, and deletes it once the cluster has version 4.
- **Test:** `TestARestoreDeletesNoRevisionThatMayHaveFollowedADeletion`, `TestADisksMarkOnlyWithdrawsACurrentRevisionUntilVersion4`.
- **Cost:** The operator must release such a title, or delete it again.

The first fix changed only the restore, and the tester's case still lost a title. The likely cause, from the code: every node sent the whole deletion, and a later one buried the revision that another node had just reported as served.
