# Sidecars were missed, or left behind

- **Found by:** independent tests of the connectors, and reviews of the code, by models.
- **How it showed:** `Subs/French/Film.srt` was missed beside `Subs/Film/`, and so was `Subs/es-419/`. A compressed file was said not to be UTF-8. A film moved without its sidecar, or was renamed with one in another case, and its subtitles got 500.
- **Cause:** The search took the film's folder or the languages' folders, never both. A track knew only one name for its file, and a move looked only at the film.
- **Fix:** Both kinds of folder are searched. A track takes any file beside the film that ends as its own did and has its cues. A move makes a segment of each such track at the new place first.
- **Test:** `TestSidecarsInEveryDocumentedFolderAtOnce`, `TestSidecarsThatCannotBeUsedAreNamedWithTheTrueCause`, `TestASidecarRenamedWithItsFilmStillPlays`, `TestASourceMovesOnlyWithItsSubtitles`.
- **Cost:** A move parses each sidecar. In a bucket's folder of over 1,000 names, a probe makes up to three more listings, for other cases of the film's name.
