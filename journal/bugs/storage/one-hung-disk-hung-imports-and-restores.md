# One member's hung disk hung imports and restores

**Found by** an independent test of the operator's procedures, by a model.

**How it showed.** With one disk of three frozen, a folder's import through a sound node stopped at "8 of 12 sources probed". `wick ledger restore` hung whenever it picked that node. `wick restart` stopped the node, which had served viewers until then, and it could not start again.

**Cause.** A node with a hung disk stays ready and keeps its share of the sources, since neither should need the disk. But it wrote and read a source's sums in line, and unpacked a backup there, with no limit. Reads of sources waited in the same way.

**Fix.** Nobody waits over a second for sums, or at all while an earlier operation on them is overdue. A node whose disk is stalled fails `/readyz?for=commands`, so commands prefer another. It answers a restore with 503, also if the disk stalls during the unpacking, and the command goes on elsewhere. It refuses a restart.

Giving sources only to nodes without a fault was rejected: an idle disk can hang for 15 s unnoticed, and full disks are faults too.

**Test.** `TestAHungDiskHoldsUpNeitherAnImportNorARead`, `TestANodeWithAHungDiskPassesOnARestoreAndRefusesARestart`.

**Cost.** A disk with 64 overdue operations drops further sums, which costs a reading later. A restore that names the stalled node with `--server` fails.

Two gaps were [closed later](a-disk-that-had-just-hung-held-a-restore-and-a-restart.md).
