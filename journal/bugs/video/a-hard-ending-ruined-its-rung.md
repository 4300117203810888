# A hard ending ruined its rung

- **Found by:** an independent test of real video and audio, by a model.
- **How it showed:** With grain in a title's last 1.8 s, a rung capped at 600 kbit/s had 13 kbit/s and 11 dB everywhere else. Uncapped, 360p declared 7.3 Mbit/s.
- **Cause:** A short part was never made a hard scene, and the last has no budget. To meet the cap, every other part's budget shrank to the least. A short segment beside a cue did the same.
- **Fix:** Short parts are coarsened like any other. An ending's keyframe may take a tenth of its neighbours' share of a cap. A cap that no quality meets is refused.
- **Test:** `TestGrainInAShortPartCostsNoOtherPartItsQuality`, `TestACapThatCannotBeMetIsRefusedWithOneThatCan`
- **Cost:** Recipe 7. An ending of a few frames may be coarser than before.
