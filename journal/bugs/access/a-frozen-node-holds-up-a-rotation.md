# A frozen node holds up a rotation

- **Found by:** an independent test of rotations, by a model.
- **How it showed:** A node was frozen while `wick secret rotate` waited for the files. The command hung for its whole timeout, and failed. A node that was killed at that moment was left out at once.
- **Cause:** A question to a node that is still listed as up has no limit of its own, and the command's client does not fail over.
- **Fix:** None was tried.
- **Test:** `TestARotationSpendsNotAllItsTimeOnANodeThatHasJustFrozen`, which is expected to fail. It shows only the first cause.

**Ended** when [only files came to say whom to trust](../../secret-rotation.md#the-third-design-only-files-say-whom-to-trust). The rest of this page is about the design before.
