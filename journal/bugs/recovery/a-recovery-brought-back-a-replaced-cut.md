# A recovery brought back a replaced cut

- **Found by:** an independent check of recoveries, by a model.
- **How it showed:** The nodes were started by `wick up --catalog`. After the restore, the old cut played as revision 3.
- **Cause:** The catalogue was imported into an empty ledger. Its files had new times, so they looked like new media, and got a revision after the backup's.
- **Fix:** A cluster that awaits its backup imports and deletes nothing. `wick up` imports its catalogue after the restore. Letting the restore undo such imports was rejected, since the right cut would come back cold, under a new id.
- **Test:** `TestACachedURLNeverGetsOtherBytes`, `TestADraftObeysOnlyTheClusterFileAndDestroysNothing`.
- **Cost:** An import fails until the restore or `--no-backup`.
