# Streams titled "Language 1" and so on were misgrouped

- **Found by:** an independent test of the fix for [a mix that was split](a-mix-titled-language-was-split.md), by a model.
- **How it showed:** A 5.1 with sound only at the front became six tracks. Six of eight languages became a 5.1. A labelled stereo pair was mixed with the mono language after it.
- **Cause:** Whether a number counts languages was decided anew for every six streams, and was never asked for labelled ones.
- **Fix:** It is decided once for a file. If any six numbered channels may be 5.1, the numbers are passed over, as in recipe 7. The import then says what it chose, or asks for a layout.
- **Test:** `TestANumberCountsLanguagesUnlessItMayCountChannels` and `TestEightNumberedLanguagesThatMayHoldAMixNeedALayout`.
- **Cost:** Numbered languages need a `layout` if a silent one lies where an LFE could.
