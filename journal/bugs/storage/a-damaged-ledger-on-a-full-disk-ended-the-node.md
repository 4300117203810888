# A damaged ledger on a full disk ended the node

- **Found by:** an independent test of full disks, by a model.
- **How it showed:** The node set the ledger aside, logged "MANIFEST flush failed", and exited. Its next start worked.
- **Cause:** The check for room measured the ledger's folder, which had just been renamed. A folder that can't be measured counted as roomy, so the new ledger was opened on the disk.
- **Fix:** The check makes the folder first. If there is no room for that either, the ledger opens in memory without one.
- **Test:** `TestANewLedgerOpensOnAFullDisk`.
- **Cost:** None.
