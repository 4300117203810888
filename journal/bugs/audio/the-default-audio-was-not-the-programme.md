# The default audio was not the programme

- **Found by:** an independent test of dubs and copied tracks, by a model.
- **How it showed:** A commentary in a file of its own, a silent track beside the real mix, and a track titled "English (AD)" each played unasked.
- **Cause:** Only the streams of one file were ranked. Among files the first name won, and any track of the master beat them all. "AD" was read as Andorra.
- **Fix:** The recipe marks a silent or partial track, and the default is chosen among all files. A mix that comes later takes it from such a track too. "AD" marks a description.
- **Test:** `TestTheDefaultAudioIsTheProgrammeWhereverThatLies`, `TestALateMixTakesTheDefaultFromSilence`
- **Cost:** A dub's file name can't give the region Andorra.
