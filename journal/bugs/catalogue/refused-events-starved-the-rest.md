# Refused takedowns starved every other event

- **Found by:** an independent test of webhooks, by a model.
- **How it showed:** A receiver answered 404 to the takedowns of 1,500 titles. A new title's event was not tried once in three minutes.
- **Cause:** Retries of takedowns always went first, and sixteen failures end a round.
- **Fix:** Events that have failed wait behind those that have not. Each kind also has a share of a round's first sixteen posts, so no kind can shut another out.
- **Test:** `TestRefusedTakedownsHoldUpNoOtherEvent`.
- **Cost:** Behind a large backlog, failed takedowns are retried at three a round.
