# A removal before the restore lost segments

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** `wick remove` moved "0 of 0 copies" off a node that had the only ones.
- **Cause:** It goes by the ledger's records, and a recovered ledger has none yet.
- **Fix:** A cluster that awaits its backup drains and removes no node.
- **Test:** `TestADraftObeysOnlyTheClusterFileAndDestroysNothing`.
- **Cost:** After `--no-backup`, copies have no records until their titles are imported, and a removal still leaves them behind.
