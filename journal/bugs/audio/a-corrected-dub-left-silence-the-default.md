# A corrected dub left silence as the default

- **Found by:** an independent test of tracks and staging, by a model.
- **How it showed:** Beside a silent master, an operator added a corrected dub and removed the old one. Viewers then got silence. Separately, a description titled "ENGLISH AD STEREO" could be the default.
- **Cause:** A removal chose no new default, so players took the first track. The rule that keeps AD ASTRA from being a description erased AD before any word in capitals.
- **Fix:** A removal or a replacement that loses the default marks the first whole programme. AD beside a language, or a word such as stereo, names a description.
- **Test:** `TestACorrectedDubIsTheDefaultBesideSilence`, and two rows of `TestTheDefaultAudioIsTheProgrammeWhereverThatLies`.
- **Cost:** None.
