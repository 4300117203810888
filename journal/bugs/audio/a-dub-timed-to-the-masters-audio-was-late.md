# A dub that was timed to the master's audio came late

- **Found by:** an independent test of recent fixes, by a model.
- **How it showed:** The master's audio led its picture by 1 s, and a dub made from that audio was 1 s late.
- **Cause:** The fix for early dubs took every dub to start with the first picture.
- **Fix:** A dub with no video that is as long as the whole master starts with its audio.
- **Test:** `TestADubStartsWithTheFirstPictureOfAMasterWhoseAudioLeads`.
