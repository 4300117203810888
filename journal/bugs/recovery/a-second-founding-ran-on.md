# A second founding ran on after it met the first cluster

- **Found by:** a review of tests that had become looser, by a model.
- **How it showed:** Three wiped founders were founded again from an old file, out of reach of four later members. Both sides served on once they could reach each other.
- **Cause:** A node gave way only to a recovery, or while it had no leader.
- **Fix:** It also stops when a leader of another founded history sends it entries, through a node whose id its own history never gave out. That cluster is alive, counts it as a member, and was unknown to whoever founded. A lone old folder sends no entries, so it stops nobody.
- **Test:** `TestASecondFoundingEndsWhenALaterMemberCalls`.
- **Cost:** What the second cluster had taken in stays in its folders, and is not merged.
