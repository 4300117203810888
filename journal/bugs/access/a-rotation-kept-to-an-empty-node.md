# A rotation kept to a node that had started empty

- **Found by:** an independent test of the fix for [an empty node in a rotation](an-empty-node-stopped-a-rotation.md), by a model.
- **How it showed:** While `wick secret rotate` waited for the files, the node that it called started on an empty folder with its new file. The command failed after `--timeout`, and said that the coordinator did not answer.
- **Cause:** Once it had drawn the secret, the command asked only that node for the members. An empty node knows none, so the command never came to let it in.
- **Fix:** Whenever it can't learn how far the members are, it moves to a node that is ready. The client's own failover would not do, since the empty node answers with 200 and a partial list.
- **Test:** `TestARotationGoesOnWhenTheNodeThatItCallsStartsEmpty`.

## What remains
The same test found that an empty node on any file but the newest still stops a rotation of three nodes. It trusts only its own file's authority, so it refuses the operator too, and counts as down. No fix was tried. `TestARotationLetsInANodeThatStartsEmptyOnAnEarlierRunsFile` shows it.

**Ended** when [only files came to say whom to trust](../../secret-rotation.md#the-third-design-only-files-say-whom-to-trust). The rest of this page is about the design before.
