# A deposed coordinator had the last word to a webhook

- **Found by:** an independent test of webhooks, by a model.
- **How it showed:** A coordinator woke from a pause and posted `title.ready`, after its successor had posted `title.withdrawn`. Nothing corrected it.
- **Cause:** Only a commit fenced a round of posts, and a retry has nothing to commit.
- **Fix:** The sender confirms its epoch through a barrier before and after each round that posts. No check can stop a request that is already on its way, so a sender that finds itself deposed commits the events that it is unsure of. The coordinator tells those again that have had a newer event since.
- **Test:** `TestADeposedCoordinatorThatDoesNotKnowItPostsNothing`, `TestAnEventThatArrivesAfterItsSuccessorIsCorrected`.
- **Cost:** One barrier a round. A node that dies between a late post and its commit still leaves the stale word. An order in each event would close that, but only for receivers that are rewritten to read it.
