# A majority that a recovery had given up came back, and served on

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** Three of five machines were given up with `recover --members`, and later booted. They elected a coordinator, served a title that had since been withdrawn, and accepted a revoked token.
- **Cause:** A node stopped only for an append of another history, while it had no leader. The recovered side sends them no appends, and its word that they were removed was dropped for its history.
- **Fix:** A node that hears so from a history that was recovered from its own marks its folder as diverged. It can't tell if the recovery began from no ledger at all.
- **Test:** `TestAMajorityThatWasGivenUpStopsOnceItHearsOfTheRecovery`.
- **Cost:** None.
