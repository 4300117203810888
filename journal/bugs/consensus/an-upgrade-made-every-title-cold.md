# An upgrade made every title cold

- **Found by:** an independent test of features, by a model.
- **How it showed:** After an upgrade, a nightly `--replace` made a new revision of every unchanged title.
- **Cause:** It compared plans, and a newer encoder plans differently.
- **Fix:** It compares sources. The film must be proved the same, the probe must take the same sidecars, and each must still give its track's cues under the title's own recipe. `--reencode` makes a revision anyway, and `--dry-run` says what would change.
- **Test:** `TestReplaceMakesARevisionOnlyOfOtherMedia`, `TestSidecarsAreCheckedByTheirCues`, `TestADryRunChangesNothing`.
- **Cost:** Moving titles to a new encoder takes one more flag.
