# An import was refused after it had changed titles

- **Found by:** an independent test of the catalogue, by a model.
- **How it showed:** An import with `replace` and no place got 428, with a new title on air. Another failed at its very end, since one of its titles had got subtitles meanwhile.
- **Cause:** The first committed titles before it had read the file that needed a place. The second compared a file with one revision, and took any later revision for other media.
- **Fix:** An import that may yet need a place commits nothing early. A finding holds for any revision with the same master and recipe.
- **Test:** `TestAnImportThatTurnsOutToNeedAPlaceHasChangedNothing`, `TestAChangeOfTracksFailsNoImportOfTheSameMaster`.
- **Cost:** With `replace`, no place and a known title, new titles play only once the whole import ends. wick's commands always send a place.
