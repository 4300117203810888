# A forced removal missed its rotation, or repeated it

- **Found by:** an independent review of the code, on the running system, by a model.
- **How it showed:** The caller of `wick remove --force` hung up within 200 ms. The node went, and the signing key that its folder has stayed current, in 4 of 4 tries. A repeat for a node that had gone rotated the keys again.
- **Cause:** The coordinator finishes a removal by itself, but the rotation was a second command of the request.
- **Fix:** The command that marks a node also notes that its removal is forced. The command that revokes it rotates the keys if that note is there, and deletes the note. Whichever coordinator takes that last step does both, once.
- **Rejected:** To rotate with the mark. A mark can be taken back, and a node that woke before it left would have learnt the new key.
- **Test:** `TestAForcedRemovalRotatesTheKeysOnceThoughItsCallerHangsUp`, `TestAForcedRemovalRotatesTheKeysOnceWhereverItIsCutShort`.
- **Cost:** The coordinator's answer has a new field. A coordinator of version 9 leaves it out, and the node that asked then rotates as that release did. So the bug lasts until the coordinator is upgraded.
