# A second added correction of a dub brought a removed mix back

- **Found by:** an independent test of the fix for [removed mixes](a-removed-mix-came-back-through-a-guess.md), by a model. It is older than that fix.
- **How it showed:** German was removed from a dub of French and German. `track add` of a corrected file gave French alone. `track add` of the next correction gave both.
- **Cause:** After the first, the file counted as added, and `track add` read the layout of imported files only. It could not simply read the others: an added track is corrected by adding the new file and removing the old track, and that removal was noted like one of an unwanted language.
- **Fix:** A path has one layout, which is that of its latest delivery, whether an import or an operator brought it. `track add` compares the file with that layout and notes the result. To remove a track of an earlier delivery takes nothing from the latest one.
- **Twin:** An import listed the removed mix of an added file, if an earlier delivery's track was still listed under the same number. It now takes nothing from a file that has an added dub's content.
- **Not chosen:** To replace the old added track, as an imported one is. Scripts that go on to remove it would fail.
- **Test:** `TestARemovedMixStaysOutWhenItsFileIsAddedASecondTime`, `TestADubThatWasRemovedWholeIsAddedWhole`, and the seeded `TestARemovalFollowsItsFileThroughAnyHistory`.
- **Cost:** If a correction lacks a language, the removal of its old track counts as one of that language, so it stays out if it returns. If every mix was removed, `track add` takes the whole file, as before.
