# A node never heard of the new members

- **Found by:** independent tests of consensus and of the operator's tools, by models.
- **How it showed:** A node that missed a replacement never elected with the newcomer. One that woke after all whom it knew had gone could not catch up.
- **Cause:** A node that rejoins passed over requests for votes, and a follower never asked its leader for the members.
- **Fix:** Appends carry the version of the leader's membership. A node asks whoever shows a newer one, and calls the later nodes of its cluster file.
- **Test:** `TestANodeThatMissedAReplacementElectsWithTheNewMembers`, `TestANodeThatWakesAmongStrangersCatchesUp`.
- **Cost:** A few bytes in each append. A candidate that lacks the last change of members loses its turn.
