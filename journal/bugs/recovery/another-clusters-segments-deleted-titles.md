# Another cluster's segments/ deleted titles

- **Found by:** an independent test of storage, by a model.
- **How it showed:** A node started with a trial cluster's `segments/`. The titles that the trial had deleted were erased on every node.
- **Cause:** The note of deletions named no cluster, and the mark that guards a node's folder lay outside `segments/`.
- **Fix:** `segments/` has the mark too, and a node refuses another cluster's. A note from an earlier release counts as the cluster's own only if the disk is of the present history. Otherwise it withdraws titles, and only during a recovery marks revisions that the ledger lacks.
- **Test:** `TestNodeRefusesAnotherClustersFolder`, `TestDeletionsOfUnknownOriginOnlyWithdraw`, `TestAFolderWhoseMarkWasDeletedTakesANewClusterFile`.
- **Cost:** Two small files. An unmarked disk of another cluster that joins during a recovery is still believed about titles that the ledger lacks: the cluster's own disks from 0.3 look the same.
- **Wrong guess:** The second mark at first broke the manual's way to replace a lost cluster file. A used folder whose own mark was deleted now marks its segments anew.
