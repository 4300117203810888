# `wick status` counted joining nodes as votes

- **Found by:** an independent test of fixes, by a model.
- **How it showed:** One host had two of three nodes, and `wick status` warned of it. Two nodes were added and not started. The warning went away, though the loss of that host still ended the majority.
- **Cause:** The list of problems counted members, since the API did not say which of them vote. "The majority is lost" and the advice on empty folders did the same.
- **Fix:** A node in `GET /cluster` has `joining` until it has a vote, and all three count only voters.
- **Test:** `TestAJoiningNodeAddsNoVoteToItsHost`, `TestOnlyVotersDecideWhetherTheMajorityIsLost` and `TestTheEmptyFoldersOfJoiningNodesCallForNoRecovery` failed before the fix.
- **Left as it is:** Before a restore ends the trust in an old secret, it asks a majority of all members. That is no vote: a joining node can be shut out like any other.
