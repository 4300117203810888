# A dub that was cut to leading audio was late

- **Found by:** an independent test of tracks and staging, by a model.
- **How it showed:** A copy of a master's own audio, which led the picture by 1 s and ended before it, played 1 s late as a dub. Where such a dub was recognised, it was up to half a frame early: 6 ms in a test, which had been given 20.
- **Cause:** The dub's length was compared with the whole master's, and not with its audio's. It then started with the title, whose start is rounded to a frame.
- **Fix:** The recipe already says where the master's audio starts and ends. A dub of that length starts there, to the sample.
- **Test:** `TestADubThatIsCutToLeadingAudioWhichEndsEarlyIsInStep`. `TestADubStartsWithTheFirstPictureOfAMasterWhoseAudioLeads` allows 5 ms again.
- **Cost:** None. Audio that leads by just as much as it ends early has the length of the picture, so such a dub starts with the picture.
