# Two nodes overwrote each other's gaps

- **Found by:** a review, by a model.
- **How it showed:** When two nodes met gaps in an old title's audio at once, its health named only one.
- **Cause:** Each read one setting, added to it and wrote it back.
- **Fix:** Each gap has a setting of its own.
- **Test:** `TestFlawsThatTwoNodesFindAtOnceAreBothNamed`.
- **Cost:** During an upgrade, nodes of the earlier release do not show new gaps.
