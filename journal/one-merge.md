# One merge

## The problem
Release 0.4 ordered decisions in seven ways: by `Decided`, `Asked`, `Since`, `Place`, `Quote`, `Kinship` and `Lateness`. Backups, the disks' notes and credentials each had rules of their own. Each bug in them was mended with another case, and one still destroyed a film: after every folder was lost, a late restore deleted another film of the same id and length. The note of restrictions was also rewritten whole at each change, which was 24 MB for 400,000 dated titles.

## Which came later
| option | why not |
|---|---|
| The wall clock | One wrong clock would lift a takedown. |
| A history and an index | Nodes that return from snapshots keep their history, and write other entries under the same indexes. |
| Each state has a version vector, and a value that the other side has seen and lacks is dropped | It needs whole states. A disk's file has no names, so a ledger that merged it would claim to have seen a rename, and drop that from the backup. Not built. |
| **Each decision has a stamp, and one graph of links orders all stamps** | Chosen. A value is the set of its decisions that no other follows. Absence says nothing, so a part of a state is a state, and the file can be appended to. |

Release 0.4 already kept the first nonce of each term, so a stamp is that and an index. A ledger stores only the index of its own decisions, and no listing had to be rewritten at the upgrade. What a merge brings from other logs is kept beside the listing.

## What it cost
- A title that was deleted in one log can come back, withdrawn, with a revision that only another log had. Release 0.4 deleted that revision too. That guess was the one that destroyed undeleted titles.
- The current revision has the highest number, so it moves up to make room for a concurrent one. I first left that one out. A late restore after a new import then dropped every title of 0.4. Now only two revisions of 0.4 or older with the same number can't both stay.
- The signing keys keep their own merge. Their serial numbers order them, and two logs give out the same ones. A plain union would retire the cluster's current key in favour of an older one. Ending both lines' keys, as for the admin token, would end every viewer's URL.

## Wrong guesses
- I first had a deletion set the plain value "withdrawn". An undeletion then could not tell that from a real withdrawal of a title whose current revision was lost, and lifted both. The value now has three states.
- I first dropped another cluster's deletion of a title that the ledger did not have. Restoring that cluster's older backup then played it. The decision is now kept, and an import lifts it.
- I removed the refusal of another cluster's backup that has other media under an id, since the merge no longer needs it. A test then restored the wrong file, and got 205 titles. The refusal is back, as a guard against that mistake.
- A tombstone first named all of its revision's tracks. Revisions share tracks, so a disk that was merged before the backup had the current revision's segments erased. It now names only the tracks that went with it, and a merge erases no others.
- I took ledgers that share a term to agree on it. A snapshot with the coordinator's memory resumes its term, and reuses its indexes. A disk's file now keeps the log's last 32,768 nonces, as a backup does, and one function finds the fork for both.
- I took a fork that could not be seen for none. Once the ledger had made 32,768 more decisions, a disk's takedown counted as seen, and the title played. Counting every doubt as a fork is not enough: a disk or backup of the same log that is merely old would then undo later releases. So from version 6 a ledger keeps eight bytes of every nonce for good, which is 17 MB of keys and values for a million decisions. Doubt counts as a fork only where names are missing: in what earlier versions forgot, and when a disk's log went on for 32,768 decisions without the ledger. The stricter decision then acts.

## How it is checked
An oracle numbers the decisions and remembers which ones each came after. The pure join is held against it in 1,500 histories of 60 steps, real ledgers in 400 of 50 steps, and real processes in `test/recovery`. With bare indexes in place of stamps, 19 of 100 histories fail.
