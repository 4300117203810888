# A forced removal after a plain one rotated nothing

**Found by** an independent test of [the fix of forced removals](a-forced-removal-missed-its-rotation.md), by a model. That fix caused it.

**How it showed.** An operator removed a node, found that its folder could not be erased, and ran `wick remove --force` for it. The command said that the signing keys were rotated, and they were not.

**Cause.** Any forced removal of a node that had left passed for a repeat.

**Fix.** The rotation leaves a note with the node's id. A forced removal rotates unless that note is there.

**Test.** `TestAForcedRemovalRotatesTheKeysOnceThoughItsCallerHangsUp`.
