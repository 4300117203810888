# Six mono languages were mixed as 5.1

- **Found by:** a review of the journal and the manual, by a model.
- **How it showed:** Six streams titled "Language A" to "Language F" all spoke at once.
- **Cause:** A lone letter or number in a title counted as a channel's, and exactly six mono streams were always 5.1.
- **Fix:** After a word such as "language" it names a track. From recipe 9 on, "Audio" or "Sound" may come before that word, since "Audio Language A" to "F" were still mixed.
- **Test:** `TestSixMonoLanguagesAreNotMixed`.
- **Cost:** None.
- **Tried and undone:** To refuse six untitled streams that lie within 6 dB of each other and have no LFE. That also refused true 5.1 with a loud, full fourth channel, which `TestMasterKeepsItsDialogueWhateverItsSubwoofersChannelHolds` requires to play.
- **What is left:** Untitled languages are still mixed. So are three stereo pairs whose second has a silent right, which is just how 5.1 with an unused LFE is delivered (`TestThreeStereoLanguagesAreNotMixedThoughTheSecondIsLopsided`).
