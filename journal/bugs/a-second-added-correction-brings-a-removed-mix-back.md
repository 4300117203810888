# A second added correction of a dub brings a removed mix back (open)

- **Found by:** an independent test of the fix for [removed mixes](a-removed-mix-came-back-through-a-guess.md), by a model. It is older than that fix.
- **How it shows:** German is removed from a dub of French and German. `track add` of a corrected file gives French alone. `track add` of the next correction gives both.
- **Cause:** After the first, the file counts as added. `importedFrom` finds only imported files, so `supersede` never reads the layout that is noted for the path.
- **Why it is open:** No fix was built. Reading the layout for added files too is simple, but an added track is corrected by adding the new file and removing the old track. Those removals are noted just like that of an unwanted language, so they would keep wanted mixes out. The two kinds must be told apart first.
- **Test:** `TestARemovedMixStaysOutWhenItsFileIsAddedASecondTime`, expected to fail.
