# Deleting old revisions erased a newer master

- **Found by:** an independent test of an unreleased fix, by a model.
- **How it showed:** After a return to snapshots, a master that was imported later than a `delete --old-revisions` lost all 12 of its copies, or all of its objects in the archive.
- **Cause:** That fix stored an order to erase whatever tracks of the title the ledger did not know. The snapshots brought the order back unfinished, and had forgotten the newer master.
- **Fix:** The order is gone, and the command again deletes only revisions that it can name. [What a recovery lost](../../what-a-recovery-lost.md) has the narrower forms that I weighed.
- **Test:** `TestNoRequestDeletesRevisionsThatTheLedgerCannotName`.
- **Cost:** Two known issues are back: a lost revision stays in the archive, and holds up drains.
