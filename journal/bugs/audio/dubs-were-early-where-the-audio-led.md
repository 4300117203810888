# Dubs were early where the master's audio led

- **Found by:** an independent test of dubs and copied tracks, by a model.
- **How it showed:** With audio that began 0.8 s before the video, every dub was 0.8 s early.
- **Cause:** The title starts with its audio, and a dub was put at the title's start.
- **Fix:** A dub starts at the first picture that decodes, in the master and in the dub's own file. The lead follows from the stored recipe, so a dub that is added to an old title is right too.
- **Test:** `TestADubStartsWithTheFirstPictureOfAMasterWhoseAudioLeads`
- **Cost:** Some pictures of a dub's file are decoded when it is added.
