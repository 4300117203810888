# A removal did not follow a dub that moved and was corrected later

- **Found by:** an independent test of the fix for [removed mixes](a-removed-mix-came-back-through-a-guess.md), by a model. It is older than that fix.
- **How it showed:** A removed dub moved to another folder, and an import rightly kept it out. It was then corrected there, and played. So did a removed mix that the file lacked when it moved.
- **Cause:** A removal was noted under the path and content that the file had at the time. An import knew the file by either, but never renewed the note, so the second change lost it.
- **Fix:** Path and content only say which file it is, and that file's newest layout says what stays out (`revise/whereabouts.go`). An import that finds a removed file moved or changed notes it anew. If no listed dub carries that knowledge, `--replace` makes a revision with the same tracks to save it, and says so. The notes keep their form, so this takes no new version.
- **Twins:** A file that was corrected first and moved later, and files of subtitles.
- **Not chosen:** To know the file by its base name or its language, which needs no revision. [Base names are shared](dubs-were-known-by-their-base-names.md), and a new German dub would stay out because a bad one was once removed.
- **Wrong guesses:** The seeded test refuted each of these. That the layout with the file's content is the right one: a file can move back to a path with a stale one. That only a file with a removal needs a layout: a wanted file then fell under the notes of its own earlier deliveries. That a file which lies where it was removed has not moved: it may have been away, and lost more there.
- **Test:** `TestARemovalFollowsItsFileThroughAnyHistory`, which also passed with 6,000 seeds, `TestARemovedMixStaysOutWhenItsFileMovesAndIsCorrectedLater`, and those in `admin/removed_test.go`.
- **Cost:** One revision for each move or correction of a removed file. Its tracks keep their URLs and saved segments. The first `--replace` after an upgrade makes one too, if such a file changed before.
- **Still open:** A file that both moves and changes between two imports has nothing left to be known by, and plays (`TestARemovedFileStaysOutWhenItMovesAndIsCorrectedAtOnce`). An import without `--replace` does not look at removed files. One with `--stage` does not stage a title only to save a note, and none saves it for the live revision of a staged title.
