# An empty variable imports titles in clear

- **Found by:** an independent test that followed the manual, by a model.
- **How it showed:** `WICK_KEY="$UNSET" wick catalog import` succeeded, and the titles played unencrypted. `--key ""` was refused. `WICK_CPIX`, `WICK_MAX_HEIGHT` and `WICK_STAGE` were dropped alike.
- **Cause:** An empty variable was taken for an absent one.
- **Fix:** It sets the flag to the empty value, for every flag.
- **Test:** `TestAnEmptyVariableIsRefusedAsTheEmptyFlagIs`, `TestAnEmptyVariableNeverMeansInClear`.
- **Cost:** A line such as `WICK_SLOTS=` in a node's environment now stops it from starting.
