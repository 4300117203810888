# An interrupted reduction of the lease never ended

- **Found by:** an independent test of the core, by a model.
- **How it showed:** After Ctrl-C on `wick lease 5s`, every command showed 5 s. A minute later the coordinator died, and a withdrawal waited for 49 s, the old length.
- **Cause:** Only the request's own handler took the second step, which forgets the old length.
- **Fix:** The coordinator takes it too, after a wait of its own.
- **Test:** `TestTheCoordinatorFinishesAReductionOfTheLeaseThatWasAbandoned`.
- **Wrong guess:** that it could do so in mid-upgrade too. An older node writes first steps with no name, so a tester had the coordinator [finish a later one](a-reduction-of-the-lease-was-finished-by-another.md) with an earlier one's wait. It now leaves those until the upgrade has ended. `TestTheCoordinatorTakesNoReductionOfAnOlderNodeForAnEarlierOne` shows that.
- **Cost:** The coordinator reads one setting every 2 s.
