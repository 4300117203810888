# An interrupted removal could not be repeated

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** `wick remove n7 n8 n9` was interrupted after the first had gone. The same command then failed with "n7 is not a member", and left n9 draining.
- **Cause:** The API takes the repeat of a removal, but the command first drained every node that it was given.
- **Fix:** It repeats only the removal for those that are no members. It does that first, so that a mistyped id is refused before any drain begins.
- **Test:** `TestARemovalOfSeveralNodesCanBeRepeated`.
- **Cost:** One more read of the status.
