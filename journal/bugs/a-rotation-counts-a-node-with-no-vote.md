# A rotation counts a node with no vote

- **Found by:** an independent test of the core, by a model.
- **How it showed:** Three voters were up, and a fourth machine had joined but not started. `wick secret rotate` said that a restart would leave no majority.
- **Cause:** The command goes by the counts in the status, which include every member.
- **Fix:** None was tried.
- **Test:** `TestANodeThatHasNoVoteYetLeavesThreeVotersOneToSpare`, which is expected to fail.
