# An empty variable founded a new cluster

- **Found by:** an independent test of recent fixes, by a model.
- **How it showed:** `WICK_DATA= wick up` founded a demo cluster in the current folder, and `WICK_ENCODER=` gave viewers 500.
- **Cause:** An empty variable had just been made to count as the empty flag, and these flags accept that.
- **Fix:** An empty variable is refused if its flag is required, names a program, or is text with a default.
- **Test:** `TestAnEmptyVariableNamesNoFolderOrProgram`.
