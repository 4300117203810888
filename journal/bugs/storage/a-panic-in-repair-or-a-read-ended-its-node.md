# A panic in repair, or in the reading of a source, ended its node

- **Found by:** a reading of the code, by a model.
- **How it showed:** It has not been seen outside tests. Every node takes over the same work, so one title could have ended them in turn.
- **Cause:** These goroutines ran outside package `contain`.
- **Fix:** A panic fails its read, its segment's repair or its survey. Any other job of repair begins again after 30 s.
- **Test:** `TestAPanicFailsOnlyItsRead`, `TestRepairGoesOnBesideASegmentThatMakesItPanic` and `TestAJobOfRepairBeginsAgainAfterAPanic`.
- **Still open:** The ledger, the queue and its inbox may be left half changed, so they can't go on. The inbox's reads [were contained later](../consensus/a-panic-in-a-read-ended-each-coordinator.md). The goroutines that call the archive side by side are not covered either.
