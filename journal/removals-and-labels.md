# Which track a removal or a label belongs to

## The problem
An operator removes a track, perhaps for want of rights, or labels it. Then files are corrected, renamed and delivered again. Each import must say which of the tracks that it finds is that one.

## The design that lost
It inferred the answer. It ranked the likeness of languages, paired mixes by their places when their count was unchanged, kept a history of each file's mixes as JSON inside a list of strings, and made revisions only to note that a removed file had moved. That took about 1,300 lines, and some 20 entries in `bugs/` are about it. Its last state is before the commit "Ask which new track is a removed or labelled one".

It could not be made right, since a corrected file may have other sound behind the same tags and in the same places. It also erred the other way: mixes "in doubt" stayed out, and only a new file could bring them in. And a new master brought every removed track back, with a note and exit status 0.

## The rule
A track is the same as an earlier one if it has the same content and streams, or else if it is alone in a file with the same name and tag. Any other is new. If a new track could be a removed or labelled one, the import asks, by a code that hashes the content.

The property test gives each mix a hidden identity, and then permutes, retags, renames, corrects and drops files and masters for 12 steps. Its operator answers only from the refusal's text.

| design | failing seeds of 300 |
|---|---|
| inference | 222: 166 aired a removed track or dropped a wanted one, 52 lost or moved a label, and 4 were refused with no way to answer |
| the rule | 0 |

The cost is one more command for a new master, or a changed file of several mixes, of a title that has such choices.

## What the rule needed besides
- **`--leave` must make a revision,** though no track changes. Otherwise every later import asks again.
- **A name stops standing for a removal** once a wanted track has come from that file. Otherwise the wanted one is dropped after its file has been missing once.
- **A removed file that moves is not recorded at its new place.** I had meant to record it. But removed German sound that is saved as `Film.fr.wav` by mistake would then keep the real French out. Without the record, the worst case is a question.
- **A code for each format was too many.** A 5.1 follows its stereo, and is asked about only if a 5.1 was once removed alone. A whole mix is then not asked about, unless a whole one was removed.
- **Labels are all set together,** so `--default` alone froze a track's language, and two dubs that were swapped to correct their names would both have been German. A track now keeps its file's own tag beside the labels. What the operator did not change follows the file.
- **Answers apply to new tracks only.** A `take` that stays in a catalogue can't undo a later removal.

## Older data
`removalsOf` converts it, once. The old items give a kind, a path and a content, and a listed file's recipe shows what its list lacks. They have no tag, so the first correction of such a file asks. Cluster version 6 recorded nothing when an added track was removed. The old code searched earlier revisions for that, and failed once they were deleted. Now a revised title with a recipe of that age asks once about any new file.

As a check of the conversion, the old code made the first three removals and labels of 600 seeds of the property test, and the new code went on from its records. None failed.

## Limits
A file with one track is taken at its word. Removed German text that is corrected and saved over `Film.en.srt` plays as English, as it would in a first import. A label is dropped, with a note, if its file is missing from an import that brings no new track of that kind.
