# A discard that a deletion overtook got 412, and rightly

- **Found by:** an independent check of clients' records under load, by a model. One history of 151 was not linearizable.
- **How it showed:** A deletion of a staged title and a discard overlapped, at one node. Both had places from before either was made. The deletion got 200, and the discard 412.
- **Cause:** The checker's model was wrong. It allowed only 404 for a change of a deleted title. But a deletion sets a title's media, and [a change whose value was set since its place gets 412](../../../docs/titles/changes.md#say-what-you-last-saw). wick answers 404 if the title is gone when it builds the command, and 412 if the deletion lands between that and the commit. Neither changes anything: the title stayed deleted, and its next revision had the next number.
- **Fix:** None in wick. With both answers allowed for a title that was deleted since the place, all 19 histories of that run have an order. The manual now names both.
- **Test:** `TestADiscardThatADeletionOvertakesGets412AndBringsNothingBack`.
