# Dubs were known by their base names

- **Found by:** an independent test of media, by a model.
- **How it showed:** With `Audio/French/Film.wav` and `Audio/German/Film.wav`, German labels went to the French file, and removing one dub dropped both. Two that had been mixed up and were swapped back counted as unchanged.
- **Cause:** Labels, removals and the test for an unchanged file all used the base name.
- **Fix:** A companion is known by its path from the master and by its content. A removal that an earlier release recorded no longer hits a track that the title lists.
- **Test:** `TestAFileKeepsItsIdentityThroughRandomChanges`.
- **Cost:** None known. A title whose labels were already exchanged keeps them until they are set again.
