# A stalled ledger blamed the source for a deletion

- **Found by:** an independent check of a record of clients' requests, by a model.
- **How it showed:** A full disk had stalled a node's ledger. When a title was deleted elsewhere, 21 of its 48 waiting viewers there got 500, and were told that its source was damaged.
- **Cause:** [An earlier fix](../viewers/a-deletion-gave-waiting-viewers-500.md) has the node catch up first, and did not allow for one that can't.
- **Fix:** The coordinator's word that the title is deleted gives 404 if the node knows of it, and otherwise 503.
- **Test:** `TestADeletionThatThisNodeCannotHearOfIsNotBlamedOnTheSource`.
