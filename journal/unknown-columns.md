# Columns that wick does not read

## The problem
Catalogues are exported from other systems, which keep embargoes and takedowns in columns of their own. An import that passes over such a column airs the film.

## What was tried
| design | size | result |
|---|---|---|
| Ignore them in silence | none | A `release_date` in 2031 played at once. |
| Name them in a note | 20 lines | The film still played, with exit status 0. |
| Judge each cell: word lists in about 20 languages, and every way to write a date | 607 lines, and 390 of tests | Each review found more of both errors. `legal_ok=no`, `rights=lapsed` and `restriction=worldwide` aired the film. `franchise=12 Monkeys 2031` and `licensed=no` refused the file, with no way on but to edit it. |
| Refuse every filled column until the operator names it | 190 lines | Chosen. No cell's meaning is judged, so neither error is possible. |

The cost is one refusal for each new kind of export. Seven descriptive headings need no flag, so that a plain list of films with genres imports at once. An embargo that is written in `description` plays.

## Details that mattered
- **A flag stays in a script for years.** With a bare `--ignore-column status`, a later `draft` would air, which the word lists had caught. So the refusal prints `status=published` for a column with one value, and any other value makes a bad row.
- **The flags must survive a shell.** The property test passes the printed line through `sh`, with headings such as `$HOME`, `it's` and `a=b`. A heading that is empty, has `=` or can't be typed goes by its position.
- **An upgrade restarts `wick up --catalog` with its old command line.** To exit there would take a machine down for a column. A cluster that has run before starts, imports nothing, and prints the refusal.
- The checks for misspelt headings and for paths in other columns went too. Both are unknown columns.

## Two catalogues in one file
The rule does not see a second header further down. The old check knew one by wick's own column names, and missed `id,length,available_from`.

My first plan was to refuse any *bad* row in which no cell is a number, a date, a URL or a video. That is wrong both ways. `key,file,embargo` is a *good* row under `id,source,name`, until its source fails to open, and by then the rows below it may play. And a row with an empty source, the usual reason for `--skip-bad`, would refuse the file. So the test applies to every row that has text under `duration` or `source`, and only if another row follows it. The price is that a relative path with no video's extension must begin with `./`.
