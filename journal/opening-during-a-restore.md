# Opening titles during a restore

A recovered cluster stayed closed until every record was back. From a run of 16 million, that would be about 50 minutes at 270 million. The decisions, which are why it is closed, are in long before.

| option | verdict |
|---|---|
| End recovery mode once the decisions are in | Backups, drains and imports rest on a complete ledger, and each would have needed a guard of its own. Not built. |
| A mark for each restored title | A million keys to write, and to remove. Not built. |
| **Restore in order of popularity, keep that place in one setting, and let only viewers in** | Chosen. Recovery mode is otherwise unchanged, so a restore that fails is repeated as before. |

The restore also skips the records that the ledger has already. Where one ledger survived, nearly all had gone through the log only to be found duplicates. With an archive, each save first asks the bucket for its segment until the listing has ended.

A cluster whose backup is the last record still waits for all of it, and then for the operator. No large restore has been timed since.

## The room for a backup
`wick ledger backup` unpacked the new file and the old one to compare them, which took four times the ledger's room. Both have their records in order, so it now unpacks only the rest, and compares the records as it reads the two files.
