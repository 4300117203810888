# A change that was made got 422

**Found by** an independent test of changes under load, by a model.

**How it showed.** Two different deletions were sent at once under one `Idempotency-Key`. Both titles were deleted, and one request got 422, which says that nothing was done.

**Cause.** A key counts as used once its answer is kept. The slower request found the other's answer after its own work, and gave that request's refusal.

**Fix.** A request that was carried out gives its own answer. Claiming the key first would refuse it in time, but would cost each change a commit, and cut by a third how long keys are remembered.

**Test.** `TestARequestThatOverlapsAnotherWithItsKeyIsRefusedOnlyIfItChangedNothing`.
