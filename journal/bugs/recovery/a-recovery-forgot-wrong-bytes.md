# A recovery forgot which titles may have wrong bytes

- **Found by:** an independent test of the core, by a model.
- **How it showed:** After a recovery no title was listed as suspect, and the worker that had erred worked again.
- **Cause:** A restore left the list out, and a worker made a new auditor each time that it joined.
- **Fix:** The list comes back with the records, and a worker's auditor inherits from the one before.
- **Test:** `TestARestoreBringsBackWhichTracksAreSuspect`, `TestAConvictionOutlastsAWorkersID`.
- **Cost:** None.
