# A failed join and a refused removal left traces

- **Found by:** an independent test of consensus, and a check of clients' records, by models.
- **How it showed:** Four members that never started could not be removed from a cluster of three, and blocked restarts. A node whose removal was refused stayed unready.
- **Cause:** Both checks counted members that have no vote. The mark that makes a node unready before its removal was never taken back.
- **Fix:** Only voters count, and a refusal takes the mark back.
- **Test:** `TestMembersWithoutAVoteCountForNoMajority`, `TestNoNodeGoesThatAHungDiskMakesNeeded`.
- **Cost:** None. A removal whose outcome is unknown keeps its mark until it is repeated, or the node is undrained.
