# Single bugs

Each file tells of one bug: how it showed, its cause, and the fix. Its name gives the symptom, so a folder's listing is its index. A bug that spans areas is filed once, so search the names too.

| folder | bugs in |
|---|---|
| [viewers](viewers) | starts, stalls, admission, players, and the front |
| [video](video), [audio](audio), [subtitles](subtitles) | reading and encoding each kind of track |
| [sources](sources) | files and buckets that move, change or fail |
| [catalogue](catalogue) | imports, revisions, dates, deletions and webhooks |
| [access](access) | takedowns, read leases, tokens, keys and signed URLs |
| [storage](storage) | copies, repair, full disks and the archive |
| [consensus](consensus) | elections, members, restarts and upgrades |
| [recovery](recovery) | backups, restores, and lost ledgers |
| [operating](operating) | commands, the status, the page and alerts |
| [tests](tests) | tests, rigs and checkers |
