# Hum mixed three titled tracks into one

- **Found by:** an independent test of media, by a model. This round's grouping of mixes had caused it.
- **How it showed:** Three stereo PCM tracks titled Original, Interpreter and Floor played all at once, if the second's unused right side had hum of 50 Hz at -60 dB.
- **Cause:** A fourth channel of bass was taken for an LFE before any title was looked at. The fix before had made titles outweigh just one of the guesses. Six mono streams with six names were joined too, and more were paired.
- **Fix:** One rule comes before every guess: streams are joined only as far as their titles differ at most by numbers and the names of channels.
- **Test:** `TestTitlesOutweighEveryGuessAtAMix`.
- **Cost:** Unlabelled channels of one mix stay apart if their titles are words that wick doesn't know for channels, as in most other languages. The import's note says how to join them.
