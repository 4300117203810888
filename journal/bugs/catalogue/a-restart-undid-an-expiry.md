# A restart of `wick up --catalog` undid an expiry

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** One title's licence was ended early through the API, and another's premiere was put off. After the first machine restarted with its usual command line, both played.
- **Cause:** Every start imported the file as a new decision. That also took back later names and popularity, and a licence that had been extended.
- **Fix:** `wick up` notes the catalogue that has gone in whole. While that is the same, known titles keep all their values. Otherwise the file's age is unknown, so it sets values but lifts no date, not even one that only the disks' notes hold after a recovery.
- **Rejected:** To skip an unchanged catalogue: a file that was missing or has moved must still be found. To rely on the note alone: a machine that is replaced has none.
- **Test:** `TestARestartWithTheCatalogueUndoesNoDecision`, `TestAnImportThatKeepsRestrictionsLiftsNoDate`.
- **Cost:** A date in that file is lifted only by `wick catalog import`. A changed file, or one with a bad row, still sets names and stricter dates over later ones.

The note first named the cluster's history too, so the first start after a recovery replaced the names and dates that had been restored: `TestAnUnchangedCatalogueKeepsRestoredValues`. Just to leave the history out would have dropped an embargo that the catalogue got after the backup. So an unchanged catalogue still sets a date that was never decided, and a restore keeps a lifted date as a decision: `TestAnImportThatKeepsValuesSetsOnlyTheDatesThatABackupLacked`. Its other changes since the backup are lost like any decision, unless the disks have noted them.

A machine that was replaced, or had lost its note, took an unchanged catalogue for a new one. So each start now names its catalogue to the cluster. The ledger keeps the last name that went in whole, and a restore passes it on. That costs one setting, and one parameter of the import: `TestAnUnchangedCatalogueKeepsValuesOnAMachineThatHasNoNoteOfIt`, which now runs against the API and not against a mock of it.

That note was at first cleared by a catalogue with bad rows. Another machine's plain restart then wrote its own there, though it had set no value, and a return to that catalogue was ignored. An independent test of the order of changes, by a model, found it. Bad rows now leave a note that matches no catalogue. That alone changed nothing: the start asked its import whether it had kept values only after the import had dropped its request, so every start wrote its note. It now asks first: `TestARestartThatSetsNoValueHidesNoReturnFromAFaultyCatalogue`.

**Still open.** Release 0.3 noted its catalogue nowhere: `TestAnUnchangedCatalogueKeepsValuesAtTheFirstStartAfterAnUpgrade`. No fix was tried in code, and none can be right in every case. If a title's date differs from the file's, either an operator changed the title or the file was edited, and a ledger of 0.3 keeps only the last value. To keep the title's would drop a new embargo for good, since the next start finds the file unchanged. So the file's value is set, once, and no date is lifted.
