# The first digest blessed a hidden edit

- **Found by:** a review, by a model.
- **How it showed:** A source with no digest was edited, and its store showed no change. The background reading then made the edited file the title's own, for good, though segments of the first cut were saved.
- **Cause:** Until the digest, only the store's word stood for the file.
- **Fix:** Nodes already remember the hashes of the blocks that they have used. A first digest is now held to those. If one differs, the record stops vouching for any version, so the file is read no more until it has given the saved segments again, as after a touch.
- **Test:** `TestTheFirstDigestBlessesNoHiddenEditOfASavedSegment`.
- **Cost:** Each first digest asks every node, and reads the used blocks once more.

**What stays open,** with `TestHiddenEditOfAFileWithNoDigestIsNeverRead`:

| part | why |
|---|---|
| An edit of bytes that nobody has read | No fix is possible. Every observation is the same as if the file had been imported with the edit. It also mixes nothing, unless read bytes changed too. |
| Segments that are made between the edit and the digest | Their own blocks are read for the first time. Only reading all earlier blocks again for each segment would tell. |
| An edit while the nodes that read the old bytes were down, or before an upgrade from 0.1 or 0.2 | The saved segments are the only evidence, and only encoding them again consults it. That is possible, and was not built. A file's time of change can't narrow it down, since a rename or `cp -a` moves that too and those releases kept no time of import. So nearly every title's saved segments would be encoded again while its cold viewers wait, and one with a damaged segment that its recipe can't repeat would be broken for good, with no edit at all. |
