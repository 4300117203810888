# A staged copy that moved drew the live revision

- **Found by:** an independent test of imports, by a model.
- **How it showed:** The live revision came to read from the staged delivery's new place, which is erased after a discard.
- **Cause:** A listing's moves skipped the rule for staged rows. If both files had moved, both revisions took the first copy. And a row for a third copy always meant the live revision.
- **Fix:** Listings follow that rule. A lost file is first sought where the same change of path would put it. A third copy goes to the revision that it is more like.
- **Test:** `TestAStagedCopyThatMovesLeavesTheLiveRevisionItsOwnFiles`.
