# A staging let the lost live revision be erased

- **Found by:** an independent test of an unreleased fix, by a model.
- **How it showed:** After a return to snapshots and a staging, `delete --old-revisions` erased the 14 objects of a revision that the restore then put on air.
- **Cause:** Any decision about a title's media was taken to make its lost revisions old. But the backup had deleted the one that still played.
- **Fix:** [That fix is undone](deleting-old-revisions-erased-a-newer-master.md).
- **Test:** `TestNoRequestDeletesRevisionsThatTheLedgerCannotName`.
- **Cost:** The same two known issues.
