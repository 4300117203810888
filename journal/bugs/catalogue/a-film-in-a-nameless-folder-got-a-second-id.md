# A withdrawn film in a folder named "#" got a second id

**Found by** an independent test of imports, by a model.

**How it showed.** `#/300.mp4` was withdrawn, `#/300.mkv` was deleted, and the next import added the first again as `300`.

**Cause.** The search for a file's earlier id stopped at the shortest path that gives the row's id. A folder with no letter or digit adds nothing to an id, so that was not the path that had been hashed.

**Fix.** Every path that gives the id is tried, the longest first. Where that leaves the listed folder in doubt, the row keeps its own source: a guess at another refused the import.

**That fix caused another,** found by an independent test of imports. A film that was moved below `#`, with a link at its old path, kept its id and took the new source. The next import looked for it only at the link's path, and added it again. A title is now also known by the source that an import would give it.

**Test.** `TestAFileThatMovedBelowAFolderWithNoLetterKeepsItsID`, `TestAFileThatWasTakenDownGetsNoSecondID`, `TestNoPlaceIsGuessedBelowAFolderWithNoLetter`.

**Cost.** None.
