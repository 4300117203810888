# One film, one title

## The problem
A folder's import makes up ids from paths, and a restriction is set on an id. So each second id for a film is a way round a withdrawal, a deletion, an embargo or DRM. The importer inferred from a row's id and name whether a listing had written it, worked out every id that a path could once have had, and matched old deletions by the end of their ids. Seven known issues were left, and a row with a new id aired a withdrawn film by design.

## The rules
1. A row is listed only if it says so, in `scanned_as`.
2. A listed file whose content a title has or had becomes [a location](every-location.md) of that title.
3. Rows of one import with equal samples are judged together, and listed ones give a film one title.
4. No row airs a film that a title or another row restricts more, unless it has `copy_of`.
5. While a restricted master is at none of its locations, new listed files wait for `--confirm`.

`TestNoListingAirsARestrictedFilmInAnyOrderOfReads` copies, renames, edits, erases and restricts at random, and mixes listings with an operator's good and bad rows. Only the test knows which film an edited file shows. It runs each history twice on simulated time, with other reading times, and requires the same ids.

| left out | seeds that fail, of 40 | of those, by airing a restricted film |
|---|---|---|
| nothing | 0 | 0 |
| the wait for equal samples | 23 | 9 |
| a bad row's claim on its film | 24 | 24 |
| the refusal without `copy_of` | 10 | 10 |
| the question about missing masters | 14 | 14 |
| a title's claim on its file's place | 0 | 0 |

The last matters only if a spare copy is left when the file is edited in place, so that nothing is missing. `TestAnEditInPlaceAirsNothingThoughASpareCopyIsLeft` has that case.

## Choices
| question | chosen | instead of | why |
|---|---|---|---|
| Who waits for whom | Rows with equal samples. | Rows with equal sizes, or all rows. | The same few reads give both, and episodes of fixed size need not wait. |
| What a former place claims | Only content that no title knows. | Everything, as before, or nothing. | Everything kept a moved film from its own title. Nothing would air an edit in place, once an import had dropped that location. |
| What `copy_of` covers | Also `--replace`, and two rows of one import. | Only new ids against the ledger. | The outcome would depend on which row was read first. |
| Where the answers are kept | Among the hashes of a restricted title's files. | A setting. | That set already travels with restrictions through disks, backups and merges, and only grows. |
| How often an old deletion asks | Once. | Once for each folder. | A new folder for each day's delivery would be asked about for ever. |
| A takedown of a title with a twin from an earlier release | It [acts, and then fails and names the twin](trying-to-air-a-restricted-film.md). | It succeeds, and only the status names the twin. | That was the first choice, since nothing recorded which twins were meant. But it left a film on air with exit status 0. |

## Wrong guesses
- **That rows at known locations need no sample.** The test found an order that mattered: a known file was overwritten, and a copy of the new content got a title only if it was read first.
- **That an answer settles a title.** If the edited file still lies in the master's place, it is not among the files that are asked about. A later rename would have aired it. Such a title now stays open.
- **That a silent store has not lost the file.** That would have let a slow moment air a film. It now asks.
- **That the longer form of a file's id was free.** A deletion had always rewritten the whole list for each revision, which the new encoder made plain. It now writes it once.

## What it costs
With 40,000 titles that have an end date, on a loaded machine and with sources that answer at once:

| import | files sampled | time |
|---|---|---|
| their catalogue again | 0 | 7.9 s |
| a folder with one known file | 0 | 3 ms |
| a folder with one new file | 40,000 | 1.0 s |

A sample is four small reads, and took 0.7 ms of a cached local file. A bucket was not measured. Titles that are no more restricted than the new ones are not sampled, so a library with DRM throughout pays nothing when it is imported with keys.

## What no rule can do
A new export that lies beside its restricted original differs from a new film only by likeness. A restriction covers a title and its exact bytes.
