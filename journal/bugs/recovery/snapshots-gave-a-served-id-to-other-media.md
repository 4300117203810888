# Ledgers from snapshots gave a served id to other media

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** A title was replaced and played, and the ledgers returned from snapshots while `segments/` stayed current. The next replacement got the same revision, so cached URLs had other bytes.
- **Cause:** A node told the ledger which revisions it had served only in a history that began with a recovery. Snapshots keep their history.
- **Fix:** Every node does so at every start, as soon as it has caught up. It commits nothing if the ledger knows them all.
- **Test:** `TestALedgerFromASnapshotLearnsWhichRevisionsTheDiskHasServed`.
- **Cost:** Two lookups at a start for each title on the disk. A ledger of version 1 or 2 can't take the list.
- **Left:** A node is ready a commit before the ledger has its list, unless it also has a note of restrictions that the ledger lacks. An import in that moment, or one before the only nodes that know a revision have returned, can still take its id: `TestAnImportTakesNoIDThatOnlyANodeWhichIsNotBackHasServed`. To hold every start back for that commit was not tried.
- **Since:** [Hashed names](../../track-names.md) replaced all of this.
