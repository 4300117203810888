# A removed dub was known by a number that shifts

- **Found by:** an independent test of tracks and staging, by a model.
- **How it showed:** One file had two languages in AC-3, and one was removed. After a new loudness it was back, or the other was gone too.
- **Cause:** A removal recorded the track's number in its file. Passed AC-3 takes a number, and comes and goes with the options.
- **Fix:** The number leaves out passed AC-3. For older records, a track that a listed file's recipe has, and the title lacks, counts as removed. The track's streams were not chosen as its name, since a corrected file may have others.
- **Test:** `TestARemovedLanguageOfADubIsKnownWhetherOrNotAC3IsPassed`.
- **Cost:** None.
