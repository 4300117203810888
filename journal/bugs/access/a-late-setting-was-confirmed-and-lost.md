# A late setting was confirmed and lost

- **Found by:** an independent test of the catalogue, by a model.
- **How it showed:** A profile with an old place got 200 and was not stored. A read lease with an old place overwrote a later one.
- **Cause:** Any two values that were not empty counted as the same, which is right only for pins. The read lease kept no index of its last decision.
- **Fix:** From version 7, values are compared by their bytes, the read lease is a switch, and a command's settings stand or fall together, and with its titles.
- **Test:** `TestALateChangeWithAPlaceDoesWhatItsAnswerSays`.
- **Cost:** None.
