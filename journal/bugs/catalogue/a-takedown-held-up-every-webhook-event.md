# A takedown held up every event of a webhook

- **Found by:** an independent test of the API, by a model.
- **How it showed:** With one follower dead and a read lease of two minutes, a new title under embargo delayed another title's `title.ready` by 117 s.
- **Cause:** The courier waited for the takedown to hold on every node, inside its only loop.
- **Fix:** That wait runs beside the loop, and only takedowns depend on it. A takedown that comes during a wait gets the next one.
- **Test:** `TestATakedownThatWaitsForANodeHoldsUpNoOtherEvent` and `TestASecondTakedownOfATitleHasAWaitOfItsOwn`.
- **Cost:** While a node is out of reach, other events overtake the takedowns after a second.
