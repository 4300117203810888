# A node with no vote counted towards the majority

- **Found by:** an independent test of the core, by a model.
- **How it showed:** Three nodes ran, and a fourth was added but not started. A coordinator that was cut off and deposed gave viewers unsaved bytes, 3 times of 3. And when a true bare majority stalled, viewers got none, and waited.
- **Cause:** An origin took its majority from the list of members, and consensus takes it from the voters. So three of four passed for a bare majority, and the fourth machine's refusal of a connection for proof that nobody else could be elected.
- **Fix:** An origin counts only voters: in the majority, among the nodes that are up, and among those that are stopped. An origin that has no vote itself is needed by no majority, so it has no such proof.
- **Test:** `TestAStoppedNodeWithNoVoteIsNoProofThatTheEpochStands`, `TestABareMajorityOfVotersThatStallsServesUnsavedBytesWhileANodeJoins`, `TestANodeWithNoVoteServesNothingUnsavedBehindACut`.
- **Cost:** None known.
