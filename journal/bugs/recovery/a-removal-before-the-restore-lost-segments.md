# A removal before the restore lost segments

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** `wick remove` moved "0 of 0 copies" off a node that had the only ones.
- **Cause:** It goes by the ledger's records, and a recovered ledger has none yet.
- **Fix:** A cluster that awaits its backup drains no node, and removes only a dead one, by force. Afterwards, a node that has copies of titles which are not back goes only by force.
- **Test:** `TestADraftObeysOnlyTheClusterFileAndDestroysNothing`, `TestANodeWhoseCopiesHaveNoRecordsYetGoesOnlyByForce`.
- **Cost:** Those titles must be imported or deleted first.
