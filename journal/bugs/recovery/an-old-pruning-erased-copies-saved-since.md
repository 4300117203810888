# A recovery erased copies that had been saved again since a pruning

**Found by** an independent test of storage, by a model, before pruning was released.

**How it showed.** A title was pruned, backed up and warmed again. Its master went, and then the ledgers. After the restore the nodes erased the surviving copies. The same happened with a current backup, if the one surviving ledger dated from while the title was pruned. With an archive, the title's objects were not found.

**Cause.** A pruned record was an order to delete, with no end. It also beat every other news of the segment, so that an old backup should not have repair encode it again.

**Fix.** The record names the history in which the source was verified, and deletes copies only there. A restore strips that name. In the ledger, copies or an object now win over a pruned record, so survivors and the archive's listing are recorded as for any lost record. The restore itself leaves out an old backup's holders.

**Rejected.** Sparing every copy of an unproven title needs no new field. But a title stays unproven while any of its copies lacks a record, and each later pruning of it would then be undone without a word.

**Cost.** Up to ten bytes in a pruned record. A recovery undoes a pruning whose copies are still on a disk, and a restore makes a pruned segment an evicted one if the archive has it.

**Tests.** `TestCopiesThatWereSavedAgainOutliveARecordThatHasThemAsPruned`, `TestARestoreGivesPrunedSegmentsTheirObjectsButNotTheirFormerHolders`.
