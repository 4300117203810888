# A spare copy of a master refused the import of a renamed library

- **Found by:** an independent test of imports on a real cluster, by a model.
- **How it showed:** A library had a film with subtitles, and a copy of its master in another folder. It was renamed and imported. The import was refused, since the copy had no subtitles beside it, and no title moved. With no subtitles, the title went to either file, and the import could fail with a false conflict.
- **Cause:** The fix that knows files by their content let each row take a lost master for itself. It chose among the titles that had lost one, and not among the copies.
- **Fix:** A row leaves a lost master to another row of the import that has the same content, and a path more like the old one. That is decided from the paths, so the order of reading does not matter. It does not yield to a file that a title is using, or that suits another lost title as well, since that row would not move this one.
- **Test:** `TestARenamedLibrarysTitleGoesToItsOwnFileAndNotToASpareCopy`. `TestALostTitleTakesACopyIfNoLikelierPathIsFreeAndHasItsFilm` guards the other side.
- **Cost:** The likelier file may be read once more for each spare copy.
- **Still open:** Two paths that are equally likely, as `TestASpareCopyRefusesNoImportThoughItsPathIsAsLikely` shows. To break that tie by the files beside each was not tried.
