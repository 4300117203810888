# A dub with a quiet ending started late

- **Found by:** an independent test of the fix for [padded dubs](a-padded-dub-started-early.md), by a model.
- **How it showed:** A master's audio led its picture by 1 s. A dub that was timed to it, and ended in 1 s of silence, played 1 s late. On a title of recipe 7, so did a copy of the master's own audio.
- **Cause:** One end of the dub's sound, matched with any of three times, overruled an exact length. An older title's sound was taken to fill its stream.
- **Fix:** The length decides, as in recipe 7, unless both ends of the sound match the master's when the dub starts with the picture. The import reports either guess, and says how to cut the file if it is wrong.
- **Test:** `TestADubAsLongAsLeadingAudioStartsWithItThoughItEndsInSilence`, `TestACopyOfLeadingAudioIsInStepWithATitleThatNotedNoSound` and `TestAPaddedDubStartsWithThePictureIfBothEndsOfItsSoundShowIt`.
- **Cost:** Most padded dubs start early again (`TestSilenceAtTheEndOfADubDoesNotMoveIt`). No rule can place both kinds: the first test and that one have a case with the same master and the same dub, which they want at different times. It would take a way to state a dub's start.
