# A track of another purpose stood for a wanted one

- **Found by:** a test of the check for lost tracks, by a model.
- **How it showed:** Forced subtitles replaced full ones, a plain mix replaced a description, and plain subtitles replaced captions. The import named none.
- **Cause:** The check read the file's own role and not the operator's, ignored "forced" for any labelled track, and counted captions as the programme.
- **The same mistake:** A dub whose wrong language an operator had corrected gave way to any file's mix in that wrong language.
- **Fix:** It compares the role and the forced flag that viewers are told. A file's own language counts only for the same file.
- **Tests:** `TestFullSubtitlesDoNotGiveWayUnaskedToForcedOnes`, `TestATrackOfAnotherPurposeStandsForNone` and `TestAWrongTagLetsNoOtherFileStandForADub`.
- **Cost:** A master that has captions in place of plain subtitles needs `--leave`.
