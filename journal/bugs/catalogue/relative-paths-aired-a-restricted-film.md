# Relative paths aired a restricted film

- **Found by:** an independent test of imports, by a model.
- **How it showed:** A scan whose paths were made relative gave a withdrawn film a second title.
- **Cause:** Whether a listing made a row's id was judged by the path as written, which lacked the folder that was listed.
- **Fix:** It is judged by the whole location. A catalogue in which an operator wrote two rows for one file still gets both titles, unless one would get round the other's restriction.
- **Test:** `TestAScanWithRelativePathsAirsNoRestrictedFilm`, `TestOneCatalogueMayGiveAFileTwoTitles`.
