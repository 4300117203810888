# The jury kept a removed member

- **Found by:** a check of clients' records, by a model.
- **How it showed:** After a follower of three was replaced, a coordinator that half worked was never ousted.
- **Cause:** The jury was drawn once a term.
- **Fix:** Each change of members draws it again.
- **Test:** `TestTheJuryFollowsAChangeOfMembers`.
- **Cost:** A new jury gives no verdict for 2 s.
