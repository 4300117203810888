# An added dub kept the timing of an earlier revision

- **Found by:** an independent test of tracks and staging, by a model.
- **How it showed:** A dub was 0.8 s out of step after its master was replaced by one whose audio leads. One that was being read during a new trim or loudness was 2 s late, or 14 LU too loud.
- **Cause:** A replacement planned added files again only for other options, and an addition checked only that the length was the same.
- **Fix:** One function says whether a file fits a plan, by the options and by the master's lead. A replacement then reads the file again, and an addition gets 409.
- **Test:** `TestAnAddedDubIsTimedAgainForAMasterWithAnotherLead` and `TestADubThatWasReadForAnotherLoudnessIsNotAdded`.
- **Cost:** Such a replacement needs the added files to be readable.
