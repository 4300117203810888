# The checkers passed unsaved replies and stalls

**Found by** an independent record of clients, by a model, which showed eleven bugs in a build that both checkers passed.

**How it showed.** An unsaved reply passed with no fault, to a new viewer, or with other bytes than an earlier one. No stall counted against P5, and steering was never judged.

**Cause.** The rules covered only an unsaved reply's wait and its later record. A failed poll of steering was just tried again.

**Fix.** `wick check` and the witness have a rule for each. The witness's players carry no ticket, so only `wick check` judges steering. A slow disk or link is stated with `--slow`, which excuses unsaved replies and stalls, but no start.

**Test.** Each rule fails on a doctored record: `TestUnsavedRepliesHaveRulesOfTheirOwn`, `TestOnlyAStatedFaultExcusesStalls`, `TestBadSteeringIsAFault`, `TestAnUnsavedSegmentNeedsAFaultAWatcherAndOneBody` and `TestOnlyAFaultExcusesAStall`.
