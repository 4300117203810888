# An exported token beats the cluster file

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** With `WICK_TOKEN` exported before a rotation, `wick token show --cluster` printed the retired token. After a total loss, the restore was refused.
- **Cause:** The variable filled in `--token`, which is used in place of the file's.
- **Fix:** A command that has a cluster file does not read `WICK_TOKEN`.
- **Test:** `TestAClusterFileBeatsAnExportedToken`.
- **Cost:** To use a named token together with a cluster file takes `--token`.
