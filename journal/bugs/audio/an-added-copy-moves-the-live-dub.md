# A copy that is added to a staged revision moves the live dub (open)

- **Found by:** an independent test of staged revisions, by a model.
- **How it shows:** A title has an added dub, and a new master is staged. `track add` is given the staged delivery's copy of that dub. After `discard`, the delivery is erased, and the live dub gets 503 though its own file is sound.
- **Cause:** `track add` takes known content at a new place for a move (`movedFiles`), and a move reaches every revision with that record. Unlike an import, it does not ask whether the aired file is gone.
- **Why it is open:** No fix was built. The same command is how an operator renews a dub's URL or moves its file, and both must reach the live revision. It needs the importer's `chooseMoves`, and a staged revision with its own record of the file.
- **Test:** `TestACopyThatIsAddedToAStagedRevisionLeavesTheLiveDubInItsPlace`, expected to fail.
