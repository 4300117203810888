# A dead member kept a recovery from ending

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** The survivor's ledger was from 0.3, and one machine was gone. The restore and `--no-backup` asked for that member's removal, and the removal asked for one of them.
- **Cause:** The version waits for every member, both ways out of a recovery may need version 4, and a cluster that awaits its backup removed no node at all.
- **Fix:** The cluster file's holder may remove a dead node by force then. That goes by no count of copies, which is what the ledger can't yet be trusted for.
- **Rejected by reasoning:** To raise the version without the members that have not started since the recovery. One that is merely slow, and not upgraded, would be locked out.
- **Test:** `TestADraftObeysOnlyTheClusterFileAndDestroysNothing`.
- **Cost:** The operator takes one more step, which the refusal names.
