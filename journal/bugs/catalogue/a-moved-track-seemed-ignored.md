# A moved track seemed to be ignored

- **Found by:** a model that followed the manual.
- **How it showed:** `wick catalog track add`, with a known file at a new path or under a new signature, moved the track. But it said only that the title had it "like that already".
- **Cause:** The answer told only of new revisions, and a move makes none.
- **Fix:** The answer has a note of the move, which the command prints.
- **Test:** `TestAddingAFileAgainOnlyMovesIt`.
