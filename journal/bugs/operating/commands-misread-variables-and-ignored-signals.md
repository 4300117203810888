# Commands misread variables and ignored signals

- **Found by:** reviews of the code and the manual, by a model, which then showed both on real processes.
- **How it showed:** `WICK_SOURCE_PREFIX` and `WICK_ENCODER` could hold only one value. `wick catalog import -` outlived every SIGINT and SIGTERM.
- **Cause:** A variable set its flag once. Signals only ended a context, which a read of a pipe does not watch.
- **Fix:** A flag that repeats takes one value from each line, since a path may have a comma or a colon. The read ends with the context, and a second signal ends any command that calls a cluster.
- **Test:** `TestAVariableHoldsOneValueALine`, `TestASignalEndsAnImportThatWaitsForItsInput`.
- **Cost:** None.
