# One change was applied in two steps

- **Found by:** a check of recorded requests under load, by a model.
- **How it showed:** After a `PATCH` of two values with no place, a name that another caller had overwritten came back, 8 times in 2,684 changes.
- **Cause:** The ledger applied the values that had not lost, and the node then sent the whole command again.
- **Fix:** From version 7 the ledger refuses such a command whole. A large change that loses a title after its seal is made again for that title alone.
- **Test:** `TestNobodySeesHalfOfABareChange`, `TestALargeChangeWithNoPlaceIsMadeAgainOnlyWhereItLost`.
- **Cost:** A large change with no place gets 412 if one of its titles is deleted while it is applied.
