# An interrupted removal left its node unready

- **Found by:** an independent test of the core, by a model.
- **How it showed:** After Ctrl-C in the 2 s of notice, the node stayed a member, and unready for good.
- **Cause:** The mark was committed, and the removal then ended with its caller's context.
- **Fix:** From the mark on, the coordinator finishes the removal whether or not anyone waits. If it is deposed just then, a second `wick remove`, or `wick drain --cancel`, ends it.
- **Test:** `TestARemovalThatHasMarkedItsNodeOutlivesItsCaller`.
- **Cost:** Ctrl-C no longer stops a removal in its last 2 s.
