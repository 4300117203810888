# An unrelated dub was taken for a correction

- **Found by:** an independent test of the fix for [added corrections](a-second-added-correction-brought-a-removed-mix-back.md), by a model. That fix caused it.
- **How it showed:** `/download?asset=1` was added, and its German removed. `/download?asset=2` had Spanish and Italian, and Italian was left out as a mix that may be a removed one.
- **Cause:** A dub is known by its path, without the query.
- **Fix:** A file is another dub if its query differs by more than a known signature, and each of its mixes is tagged with a language that the earlier file never had.
- **Not chosen:** To go by the query alone. A corrected file often has a new `token=` or `versionId=`, and its removed mix would play.
- **Test:** `TestAQueryAndOtherLanguagesTellAnotherDubFromACorrectedOne`.
- **Still open:** Two such files that share a language, or lack tags, count as one dub (`TestAnotherDubThatAQueryChoosesIsAddedWholeThoughItSharesALanguage`). And for any two, `track add` says that the earlier track may no longer play.
