# A late withdrawal reaches a title that was imported again

- **Found by:** an independent test of the order of changes, by a model.
- **How it shows:** A proxy holds `wick catalog withdraw`, and the command is killed. The title is deleted, and imported with `--undelete`. The request then arrives, and withdraws the new revision.
- **Cause:** A withdrawal yields only to a later withdrawal or release. A deletion notes a decision about the media, just as any import does, and no takedown may yield to a plain import.
- **Still open.** No fix was tried in code. The deletion could count as a decision about the withdrawal too, but restores weigh that same index, so a mistake there would lift a takedown. The bug errs on the strict side, and a release mends it.
- **Test:** `TestALateWithdrawalSparesATitleThatWasDeletedAndImportedAgain`, which is expected to fail.
