# A preview was made from a retired revision's file

- **Found by:** an independent test of staged titles, by a model.
- **How it showed:** A third delivery was staged with the subtitles of the first, whose folder had been erased. The preview's subtitles got 503, and `wick warm` blamed a file that was there. A staged rollback lost its video in the same way.
- **Cause:** An earlier fix made a track's name lead to a staged revision only if no other has it, so that staging changes nothing for viewers. That chose a retired revision for the file as well as for the permission.
- **Fix:** None that holds. One was made and undone: the retired revision gave the permission and the rungs, and the staged one the file. A tester then staged a rollback from a URL that soon expired, and those who still watched the retired revision got 503. That harms viewers, and this bug only a preview. A sound fix must try both files, and a job names only one.
- **Test:** `TestAStagedTrackIsMadeFromItsOwnFileAndNotFromARetiredOne`, which is expected to fail.
