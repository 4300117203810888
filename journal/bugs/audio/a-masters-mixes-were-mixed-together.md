# A master's mixes were mixed together

- **Found by:** a check of studios' masters, by a model.
- **How it showed:** Four or eight mono tracks became one stereo track. Lt and Rt were added to 5.1, Dolby E played as noise, 7.1 got no 5.1, and 5.1 in three pairs lost its dialogue. An MP4 track that its handler called a commentary had no name.
- **Cause:** Channels without labels were placed by their number alone, and all in one mix.
- **Fix:** The import measures each uncompressed channel, which is silent, bass, data or anything else. Six channels that hold what 5.1 would are one mix, and the rest are pairs. Lt and Rt are the stereo of their mix. A handler's name counts where the tracks of sound have different ones.
- **Test:** `TestEachMixOfAMasterIsATrackOfItsOwn`, `TestNoChannelIsLostOrMisplaced`, `TestDataInPlaceOfSamplesIsLeftOut` and `TestHandlerNamesOneOfSeveralTracksOfSound`.
- **Cost:** One more pass over the uncompressed samples that an import hears.
