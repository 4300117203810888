# A dub's removed 5.1 came back after a stereo delivery

- **Found by:** an independent test of the fix for [removed mixes](a-removed-mix-came-back-through-a-guess.md), by a model. That fix caused it.
- **How it showed:** A dub's 5.1 was removed. Its file was corrected to stereo, then to 5.1 again, and the 5.1 played. A removed AC-3 track did the same. So did the 5.1 of a mix that one delivery lacked altogether.
- **Cause:** `layoutOf` rebuilt a wanted mix from the listed recipe, which can't show the removal of a track that it lacks. And the layout remembered a mix that had left the file only if all of it was removed.
- **Fix:** `layoutOf` keeps the noted removals, unless the operator has added that track again. A mix that leaves the file is remembered with its removed 5.1 or AC-3, and a new mix in its language takes those over.
- **Test:** `TestARemovedSurroundTrackOutlastsADeliveryThatLacksIt` and `TestASurroundTrackThatWasAddedAgainIsWantedAgain`.
- **Still open:** By reading, a mix that leaves and returns with no tag gets its 5.1 back, as [nothing tells which it is](a-removed-mix-came-back-through-a-guess.md).
