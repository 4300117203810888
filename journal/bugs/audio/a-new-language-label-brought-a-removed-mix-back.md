# A new language label brought a removed mix back

- **Found by:** an independent test of the fix for [added corrections](a-second-added-correction-brought-a-removed-mix-back.md), by a model. It is older than that fix.
- **How it showed:** A dub was added with `--language fr`. Its German was removed, and its French was set to `fr-CA`. The same command on a corrected file added German again.
- **Cause:** `track add` with another language asks for the whole file, and the language was compared only with a wanted mix's present label.
- **Fix:** It may also be that mix's tag in the file. For a mix with no tag, it may be a variant of the label.
- **Test:** `TestARemovedMixStaysOutWhenTheOtherWasGivenAnotherLanguage`.
