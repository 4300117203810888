# A preview was made from a retired revision's file

- **Found by:** an independent test of staged titles, by a model.
- **How it showed:** A third delivery was staged with the subtitles of the first, whose folder had been erased. The preview's subtitles got 503, and `wick warm` blamed a file that was there. A staged rollback lost its video in the same way.
- **Cause:** An earlier fix made a track's name lead to a staged revision only if no other has it, so that staging changes nothing for viewers. That chose a retired revision for the file as well as for the permission.
- **Fix:** The retired revision still gives the permission and the rungs. The file is the staged revision's, since operators erase what they have replaced.
- **Test:** `TestAStagedTrackIsMadeFromItsOwnFileAndNotFromARetiredOne`.
- **Cost:** Somebody who still watches the retired revision now depends on the staged file for such a track. Discard a staged revision before you erase its files.
