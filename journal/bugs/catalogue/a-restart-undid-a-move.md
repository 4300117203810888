# A restart undid the move of a source

- **Found by:** an independent test of the catalogue, by a model.
- **How it showed:** A title was moved to a copy on new storage. A restart of `wick up --catalog` pointed it at the old file again, and it broke when that was erased.
- **Cause:** A start's import moved a source wherever its row said.
- **Fix:** It moves one only if the recorded file is gone, and otherwise names the title as differing.
- **Test:** `TestAStartMovesASourceOnlyIfThatIsGone`.
- **Cost:** To move to a copy, or to a newly signed URL while the old one works, takes `wick catalog import`.
