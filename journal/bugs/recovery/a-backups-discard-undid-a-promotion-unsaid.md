# A backup's discard undid a promotion, unsaid

- **Found by:** an independent test of recoveries, by a model.
- **How it showed:** One log discarded a revision and the other promoted it. The restore aired the old master, and the status named nothing.
- **Cause:** A decision for a deleted revision was dropped before the disputes were counted.
- **Fix:** From cluster version 8 the title is disputed. The deletion still holds.
- **Test:** `TestATitleIsNamedIfABackupsDiscardDeletesWhatWasPromoted`.
- **Cost:** None.
