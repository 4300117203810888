# A new coordinator called sound nodes down

**Found by** a model. Confirmed by a reading of the code, and by a unit test.

**How it showed.** Just after an election, the status called sound nodes down, and `partial` was empty.

**Cause.** The overview listed a member that had yet to report in this epoch as down, without asking `Queue.Informed`.

**Fix.** The coordinator answers once every member has reported, or has had 600 ms for it. To refuse until then would have set `partial`, on which `wick restart` gives up.

**Test.** `TestANewCoordinatorCallsNoNodeDownBeforeItCanHaveReported`.

**Cost.** A status that is asked for just after an election takes up to 600 ms longer.
