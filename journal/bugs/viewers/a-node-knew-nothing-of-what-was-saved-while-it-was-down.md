# A node gave the cold deadline to what was saved while it was down

- **Found by:** an independent check of a record of clients' requests, by a model.
- **How it showed:** A node that had just started held a warm start for 2.5 s before it refused it.
- **Cause:** Until it has its read lease, a node sets a start's deadline by its own ledger, which lacks what was saved meanwhile.
- **Fix:** Once such a start has waited 50 ms, the node asks up to three others whether it is warm. The answer only sets the deadline, so it needs no lease.
- **Test:** `TestAStartOfASegmentThatWasSavedWhileItsNodeWasDownIsAnsweredInASecond` and `TestAWarmStartIsAnsweredInASecondByANodeThatMissedItsSave`.
- **Cost:** A new call between members, which older releases don't answer. A start that would have come late is refused.
- **Not done:** refusing every start at 0.8 s. That would turn away cold starts that are served in time today.
- **Still open:** If none of the three answers in time, the node goes by its own ledger (`TestAWarmStartThatNoOtherNodeTellsOfIsAnsweredInASecond`).
