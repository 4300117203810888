# A rotation counts a node with no vote

- **Found by:** an independent test of the core, by a model.
- **How it showed:** Three voters were up, and a fourth machine had joined but not started. `wick secret rotate` said that a restart would leave no majority.
- **Cause:** The command goes by the counts in the status, which include every member.
- **Fix:** None was tried.
- **Test:** `TestANodeThatHasNoVoteYetLeavesThreeVotersOneToSpare`, which is expected to fail.

**Ended** when [only files came to say whom to trust](../../secret-rotation.md#the-third-design-only-files-say-whom-to-trust). The rest of this page is about the design before.
