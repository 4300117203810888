# Trying to air a restricted film

The rules for [listings](one-film-one-title.md) and for [removals](removals-and-labels.md) had been checked only by tests that came with them. So they were tried from the manual alone, on three real nodes with clips of 4 s: copies, links, moves, edits, scans, mixed catalogues, every flag of an import, the API, and titles that cluster version 9 had made.

Of 102 attempts, 18 ended with the film or the track on air. All were written down before any was mended. None gave a listed copy of a restricted film's exact bytes a title, and none moved a label to other content.

## What was mended
| what aired | attempts | the rule now |
|---|---|---|
| A takedown left on air the twin that an earlier release had made. | 2 | It acts, and then fails and names the twin. |
| A catalogue embargoed a film under a new id, and the folder's title played on. | 1 | The row is refused, as it already was in the other order, and within one import. |
| `--skip-bad` dropped the row with the embargo, and took the operator's other row for that film. | 1 | A bad row that has a date or an unaccepted value holds back every row of its film. |
| A master was confirmed as gone, came back, and was then renamed and edited. | 1 | An import that finds it in its place takes the confirmation back. |
| A second title, or a renamed and edited master, had a removed track. | 2 | A removal is a restriction. |
| A master that its title no longer used was renamed and edited. | 2 | An import misses every master that the title had, unless a later one overwrote it. |
| `--undelete` took every track. | 1 | A deletion notes which kinds had removals, and an undeletion asks about each track of those. |

Three refusals were wrong too. One printed a row that was no valid CSV, one asked a `PUT` for a field that it lacked, and one named the wrong master as that of a removed track.

## Choices
| question | chosen | instead of | why |
|---|---|---|---|
| Which twins fail a takedown | Those that an earlier release made, with an id that a listing could have given. | Every title with the same film. | This release makes twins only from an operator's rows, and `copy_of` promises that they are apart. One clip under many ids is also how wick is tried out. |
| What outlasts a deletion | The kinds of the removed tracks. | The removals themselves. | One byte fits among the notes on a title's files, which already travel through disks, backups and merges. A removal may hold a URL, and those notes hold no secret. |
| Earlier masters | All are missed. | Only those in use; or taking `--replace` as the operator's word that the last one has gone. | The second airs the film if it was renamed and edited just before the replacement. The price is one question after a restricted title's earlier master is erased, which in a library with dates is after most replacements that don't overwrite. |
| How a confirmation ends | A count of returns, of which the highest holds. | Erasing the note. | The notes only grow, so that they merge in any order. |

## A wrong guess
A deleted test of random histories looked as if a newer one covered it. But the newer one never adds a file that an import also finds. Once it was written again, its first seed failed: `track add` of a moved dub noted the dub's *content* as removed, so a later return to that delivery lost wanted languages. Only the old place is noted now.

## A second trial
Another trial from the manual, on three real nodes, found four more. None gave a warning.

| what aired | the rule now |
|---|---|
| An embargoed or expired title was deleted, and imported again with `--undelete`. | A deletion notes the dates, and the row must give each again, or `none`: `TestAnUndeletionDropsNoDateUnasked`. |
| An export went into another cluster without its columns of dates, though its `wick_state` said `embargoed` or `expired`. | Those words count like the other restrictions: `TestAnExportThatLostItsDatesAirsNoFilmOutsideThem`. |
| An embargo was moved, and an export from before that was imported again. | An export repeats the dates in `wick_dates`, and may widen only those: `TestAnOldExportWidensNoDateThatWasSetSince`. An operator's own catalogue has no such column, and sets what it says. |
| A track was removed, every ledger was lost, and an older backup was restored beside the disks. | A disk keeps the whole of a title that has a removal, as it does of a staged one: `TestARemovedTrackStaysOutThoughOnlyADiskAndAnOlderBackupSurvive`. |

The dates could have outlasted the deletion, as keys do. But every earlier log and backup takes a deletion for the decision that lifts them, so the merge would need two meanings. Notes only grow, so a title that was ever deleted with an end is asked about it at each undeletion.

## A third trial
This one went through the second trial's fixes, which all held, and then their neighbours. Of 68 attempts on three real nodes, 8 aired a film, and none put a removed track into a new viewer's list. Nor did any of 137 catalogues and exports that were written again as spreadsheets and people save them. Five of the 8 are mended. They were of three kinds, each where two rules meet.

| what aired | why | the rule now |
|---|---|---|
| A title's dates were narrowed, it was deleted, and an export from before was imported with `--undelete`. | The old row has dates, so the undeletion did not ask. The deleted title has none, so the row widened nothing. | The export is held against the dates that the deletion noted: `TestAnOldExportWidensNoDateOfTheTitleThatItUndeletes`. |
| An export went into another cluster without its columns of dates, and the end was still to come, or `wick_state` was gone too. | Only the words `embargoed` and `expired` counted. | So does a date in `wick_dates`: `TestAnExportKeepsTheDatesThatOnlyItsWickDatesHas`. |
| A cluster was copied by its backup, and the library was imported from another mount. A deleted film's file was still in it. | A listing's row is not passed over for its own id, whose tombstone usually refuses it. The copy has only the notes. | With no tombstone and no restriction waiting, the row is passed over. It is now refused, as in the first cluster: `TestNoImportAirsAFilmThatARestoredClusterHadDeleted`. |

In its old place that file was passed over already, but was said to have changed. So was each restricted title's file after a recovery with no backup. The note now gives the true cause, and the row that brings the title back.

The other three were mended later. An operator's own row, or an old export's, [lifted another cluster's deletion](bugs/catalogue/a-row-lifted-another-clusters-deletion.md). And `--undelete` without `--stage` [aired a title that was only ever staged](bugs/catalogue/an-undeletion-aired-a-staged-master.md).

## What still airs
| what | attempts | why |
|---|---|---|
| An operator's own row gives a new id to an edited copy, or gave a film two titles before one was restricted. | 5 | The operator has said so, and the manual states it. |
| An edited, renamed copy of a film whose row was bad, or of one that an old release deleted and that the operator has confirmed as gone. | 2 | The first was never restricted. For the second wick has only a hash of the path, and asks once. |
| A track that was removed from a staged revision, which was then discarded. | 1 | It never left the live revision, as the command says. |
