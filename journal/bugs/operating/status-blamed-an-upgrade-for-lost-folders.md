# Status blamed an upgrade for lost folders

- **Found by:** a review of the first fixes to recovery, by a model.
- **How it showed:** With two of three nodes wiped, status said "An upgrade is unfinished".
- **Cause:** An empty ledger has no note of what any member reads, which looked like the oldest version.
- **Fix:** Only a node that is ready speaks of upgrades. One without a ledger or a coordinator points to `wick recover`.
- **Test:** `TestStatusOfAWipedNodePointsToRecovery`.
- **Cost:** None.
