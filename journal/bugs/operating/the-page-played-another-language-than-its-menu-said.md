# The page played another language than its menu said

- **Found by:** an independent test of the fixes to media and the page, by a model.
- **How it showed:** With Quality on Auto, a viewer who went from "English" to "Deutsch 5.1", or from "English 5.1" to "Deutsch", went on hearing English. Offering 5.1 beside stereo brought this in, so no release has it.
- **Cause:** For a track of another group, `setAudioOption` of hls.js only switches the variant. On entering that variant's group, hls.js picks the language that was playing. The test had one language.
- **Fix:** The page remembers the chosen track, and selects it whenever hls.js enters a group that has it.
- **Test:** `TestMenusOfASmallFilmWithSurround`, whose film now has two languages.
- **Cost:** None.
