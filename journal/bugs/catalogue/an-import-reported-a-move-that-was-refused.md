# An import reported a move that the ledger had refused

- **Found by:** a review of the importer, by a model.
- **How it showed:** If a title's record changed just as a folder's import found its renamed file, the import said that it had moved. The title still named the old file.
- **Cause:** Nothing read the verdicts of those moves.
- **Fix:** The import fails with 409, and a repeat moves the title.
- **Test:** `TestAFoldersImportReportsNoMoveThatTheLedgerRefused`.
- **Cost:** None.
