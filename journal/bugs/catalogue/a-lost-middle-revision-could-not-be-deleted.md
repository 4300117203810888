# A revision that only a lost ledger knew could not be deleted

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After a recovery, `delete --old-revisions --wait` said that the last copy was gone, with all 40 copies of revision 2 on the disks. Their nodes could not be removed.

**Cause.** A title's revisions were those that the ledger had.

**Fix.** They are all numbers up to the current one that have no mark, and any of them can be deleted.

**Test.** `TestARevisionThatOnlyALostLedgerKnewCanBeDeleted`.

**Cost.** A title's `revisions` can name one that does not play.
