# A machine without an archive ended the archive's upkeep

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After a fourth machine joined without `--archive`, no lost object was mended, and a deletion left objects from before a recovery.

**Cause.** The live node with the highest id looks after the archive, and that is always the newest machine.

**Fix.** From cluster version 7, nodes with an archive come first. `wick status` names a node that lacks one.

**Test.** `TestTheArchiveIsCheckedThoughTheNewestNodeHasNone` and `TestANodeWithoutTheOthersArchiveIsNamed`.

**Cost.** None.
