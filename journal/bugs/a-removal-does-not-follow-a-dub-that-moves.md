# A removal does not follow a dub that moves and is corrected later (open)

- **Found by:** an independent test of the fix for [removed mixes](a-removed-mix-came-back-through-a-guess.md), by a model. It is older than that fix.
- **How it shows:** A removed dub moves to another folder, and an import rightly keeps it out. It is then corrected there, and plays. So does a removed mix that the file lacked when it moved.
- **Cause:** Removals and layouts are noted by path. `wasRenamed` knows the moved file by its content, but notes nothing under the new path.
- **Why it is open:** No fix was built. The notes must move with the file, and an import that changes no track must then save them, which it does not do now. Two dubs may have the same content, so a wrong move would take a wanted one off the air.
- **Test:** `TestARemovedMixStaysOutWhenItsFileMovesAndIsCorrectedLater`, expected to fail.
