# An earlier import beat a later one that changed nothing

- **Found by:** an independent test of imports, by a model.
- **How it showed:** A wrong catalogue was still probing when the right one was imported again. It then replaced a film and lifted an expiry.
- **Cause:** Only rows that changed something reached the log, so the others left no decision.
- **Fix:** Every good row is an edit, which also names the revision that has its media.
- **Test:** `TestALaterImportThatChangesNothingIsADecisionToo`.
- **Cost:** An import that changes nothing writes all of its rows, 2,000 an entry. Every title has a listing. `Edit.Media` needs cluster version 4.
