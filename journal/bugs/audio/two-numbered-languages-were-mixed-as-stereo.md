# Two numbered languages beside silent streams were mixed as stereo

- **Found by:** an independent test of media, by a model.
- **How it showed:** A master had six mono streams titled "Language 1" to "Language 6", and only the first two were used. Viewers heard one language on the left and the other on the right.
- **Cause:** A silent fourth stream alone made [the numbers count channels](numbered-languages-were-misgrouped.md), as if it were an unused LFE.
- **Fix:** It does so only if the third stream has sound, or the first two are as alike as the sides of a stereo mix. Titles that are already imported keep their tracks.
- **Test:** `TestANumberCountsLanguagesUnlessItMayCountChannels` and `TestTwoNumberedChannelsThatSoundLikeStereoStayOneMix`.
- **Cost:** The silent streams are listed as tracks. A stereo mix with such titles, whose sides have little in common, is split. Two languages over a loud common background can still pass for stereo. The import says what it chose, and a `layout` overrules it.
