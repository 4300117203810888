# A file keeps every location

## The problem
A title's file had one location. So when an import met the same content in a second place, it had to guess which copy the operator would erase. It went by how alike two paths ended, by their depth, by which parts of a URL's query looked like a signature, and by whether a revision was staged. Each guess had a counter-example, and seven of them were known issues: a title moved to a spare copy, a live dub moved to a staged one, and a replaced revision lost its subtitles.

[Giving each revision a location of its own](bugs/subtitles/a-replaced-revision-was-moved-away-from-its-subtitles.md) had been tried, and only turned the guess round.

## The rule
Every block is held to the digest, so no choice is needed. A file is its digest and a list of locations. An import adds to the list, and drops only what a store says is gone.

`TestEveryTrackCanBeMadeWhileOneImportedCopyOfItsFilesStays` moves, stages, replaces, discards and lists at random, and erases any copies but one after each step.

| design | seeds that lose a track, of 40 |
|---|---|
| one location | 40 |
| a list, as first written | 5 |
| as it stands | 0 |

## What the first version got wrong
- **A bare copy took the place of a dead location.** A listing found a copy of the master with no dub beside it, and the old location was dropped as gone. Nothing then showed how the dub had lain beside its master, so the next move left it behind, with no refusal. Now a place that lacks a sidecar or a dub drops nothing, and is never tried first.
- **The order did matter.** The plan was one list for all revisions, newest first. But a dub is named by its path from the master, so the two must be first together. And a full list must not lose the folder that has an old revision's subtitles. So each revision keeps its own first location until the operator moves the title or the file is gone, and all share the rest.
- **Three of the five seeds were the test's fault.** It counted on a copy that only a discarded revision had known.

## Options
| question | chosen | instead of | why |
|---|---|---|---|
| Where to merge the lists | The importer does, when it commits, and the ledger replaces one record by another. | A new command that adds a location. | The ledger's rules stay as they were, and a lost race is simply worked out again. |
| Where to fall back | For each block, above the check of its hash. | Inside the store. | A copy that was edited in place fails only at that check. A path and a URL also need different caches. |
| The names of URLs' signatures | They stay, but only spare a second reading. | Deleting them. | A daily renewal would download the library each day. A wrong guess there adds a location whose blocks are still checked. |

A store that does not answer is given 2 s, once for each import. Otherwise a library that leaves a dead server would wait for it once for each film.

## What it costs
- A node's first read waits out a dead first location: at once for a missing file, 1 s for a 403, and 10 s for a silent server.
- Each import makes a few small reads at each further location, to see whether it is gone.
