# A moved film's row yielded to a copy that had no subtitles

- **Found by:** an independent test of [the fix for spare copies](a-spare-copy-refused-a-renamed-library.md) on a real cluster, by a model.
- **How it showed:** A film and its subtitles moved from `films/` to `films/drama/`, and `backup/` had a bare copy. With `--skip-bad`, the title stayed at its lost path.
- **Cause:** A row left the title to a likelier path with the same content, and did not ask whether the title could move there.
- **Fix:** It works out that move first, with subtitles and dubs, and yields only if it succeeds.
- **Test:** `TestATitleFollowsItsSubtitlesThoughABareCopysPathIsLikelier`.
- **Still open:** The copy's row is still a bad one. A film with no subtitles goes to the copy, where chance used to decide: `TestAFilmWithNoSubtitlesIsFollowedIntoASubfolderThoughItHasACopy`. To prefer a subfolder would only turn the mistake round, for a copy in `films/backup/`.
- **Not tried:** To let a row that can't take the title yield to any that can. Where every master has one name, each would look at every other.
