# Hiss in its LFE cost a master its dialogue

- **Found by:** an independent test of clients, by a model. This round's grouping of mixes had caused it.
- **How it showed:** An MXF of 5.1 and stereo in eight unlabelled channels became four pairs, if its LFE had hiss at -70 dB or was not cut off above the bass. The default track was L and R, with no speech, and no note warned of it.
- **Cause:** The fourth channel was judged by itself, as silent or as bass, and hiss is neither. Six mono streams were 5.1 only if no stream followed them.
- **Fix:** The fourth is also compared with the third. The sides of a pair are alike, so one that is 15 dB quieter, or has 15 dB less in its changes, is an LFE. Six mono streams before a stream of stereo are 5.1 whatever they hold.
- **Found next, by the same test:** Three titled tracks of stereo were mixed if the second had only its left side, and a master with silent surrounds still lost its speech. So different titles now outweigh that guess, and a mix that follows three empty channels shows that they are kept for 5.1.
- **And then:** [hum in that unused side](hum-mixed-three-titled-tracks.md) mixed them again.
- **Test:** `TestMasterKeepsItsDialogueWhateverItsSubwoofersChannelHolds`, `TestEachMixOfAMasterIsATrackOfItsOwn`.
- **Cost:** Three pairs without titles, of which the second is that lopsided, are taken for 5.1. Eight mono channels whose LFE is as full as their centre are still four pairs, since nothing tells them apart. The import now warns of that, and `TestEightChannelsWithAFullLFEKeepTheirDialogue` shows it. To guess 5.1 instead would mix a master of four languages into one track.
- **Why that stays open:** No fix was attempted, since none can be right for both. The test's file is eight unrelated tones, and so is the one that `TestMasterKeepsItsDialogueWhateverItsSubwoofersChannelHolds` requires to be four pairs. In a real master the last pair would be a downmix, which has the third channel and lacks the fourth. But so has a broadcast with effects on the first pair, two commentators on the second and the full mix on the last. Taken for 5.1, its second commentator would be lost in the LFE.
