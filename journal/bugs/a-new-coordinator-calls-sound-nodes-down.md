# A new coordinator calls sound nodes down

**Still open.** Confirmed by a model's reading of the code, and by a unit test.

**How it shows.** Just after an election, the status calls sound nodes down, and `partial` is empty.

**Cause.** The overview lists a member that has yet to report in this epoch as down, without asking `Queue.Informed`.

**Not tried.** Refusing the overview until then would set `partial`. But `wick restart` refuses to begin on a partial status, so that needs tests with real elections.

**Test.** `TestANewCoordinatorCallsNoNodeDownBeforeItCanHaveReported`.
