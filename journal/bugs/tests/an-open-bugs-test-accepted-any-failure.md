# An open bug's test accepted any failure

**Found by** a review of the tests, by a model.

**How it showed.** `known.Bug` passed whenever any assertion in it failed. Stalls of 1% could have grown to 50%, or a timeout could have taken the place of a wrong answer, with CI green.

**Cause.** The helper counted failures, and did not read them.

**Fix.** Each call names its symptom, which every failure must match. A bug that is a figure goes through `known.Excess`, with the worst value that is admitted.

The review also noted that a bug which rests on chance fails CI when it does not show. That stays, since it is also how a fixed bug's row gets removed. Such a scene must be seeded, or repeated until the bug shows.

**Test.** `TestABugsTestPassesOnlyWhileItFailsAsExpected` and `TestAFiguresTestPassesOnlyBetweenItsLimitAndItsWorst`.
