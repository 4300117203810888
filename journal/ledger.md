# The ledger: what a record costs when every node applies it

## The problem

Every node votes and applies the whole log, so any cost of a record is paid 200 times over. At the fleet's 1,450 records a second, each microsecond of apply is 0.29 of a core when 200 nodes share a machine. An import of 40,000 titles is 8 million title writes there, with 5 s allowed.

The rules are written once over a small key-value interface. Pebble is behind it on a node, and a B-tree in tests and the simulation. One test gives the same log to both, cuts the disk's power at random, and compares their snapshots byte for byte.

## Proving that a segment has no record

The first hash wins, so each claim needs a lookup, and nearly every lookup is for a key that is absent. That is the dearest kind for a log-structured store, since it visits every level.

Method: `go test ./internal/ledger -run '^$' -bench Apply -benchtime 24000x`. That is 20 minutes of peak: 1.7 million records in batches of 72, from 5,800 viewers over 40,000 titles. The figure is the process's CPU time, flushes and compactions included. One run each, on a 32-core AMD EPYC virtual machine that had other work.

| option | CPU a record |
|---|---|
| A point lookup for each claim (commit 645433d) | 19.7 µs |
| The same with 10-bit Bloom filters (that commit plus one option) | 12.8 µs |
| A cache of windows: bitmaps of 256 segments, read once and then kept up to date by apply | 7.1 µs |
| Windows, and row blocks in place of Pebble's columnar ones | 5.3 µs |
| Those, compacting at 8 level-0 layers in place of 4, into a 16 MB base level | 4.3 µs |

I had guessed 2 to 5 µs for a point lookup. It was 9 µs, and looking up the title was most of another 2. Windows worked because claims come in runs along a title. The store's settings were kept; the windows were not, as the next sections tell.

## The benchmark was too kind

A profile of eight nodes in a fleet of 200, 25 to a machine, put apply at 14 ms a second: about 10 µs a record at 1,450 a second, where the benchmark said 3. A third of it was walking Pebble's skip list. The benchmark's one ledger stayed in the processor's caches, while a real node wakes to find them filled by its neighbours.

`-bench Crowded -benchtime 8000x` gives each small batch to 32 ledgers in turn, and comes closer:

| option | CPU a record, crowded |
|---|---|
| Each entry is written to the store as it is applied (commit 47d1cbd) | 7.1 µs |
| Records wait in a map, and about 4,000 at a time go to the store in order (kept) | 5.0 µs |

With warm caches the two are level, at 4.3 and 4.4 µs. What remained was spread thin: 1.0 µs reading windows, 0.9 writing to the store, 0.9 decoding CBOR, 0.8 flushing and compacting, and 1.1 in two maps. A hand-written decoder might save 0.6 µs, or 0.2 of a core across the fleet, which does not pay for another parser.

## The cache did not scale

I stopped there, and that was wrong. On 1,000 nodes at 7,500 records a second, apply was 61% of a follower's CPU, and over half of that was reading windows and titles. The cache held 16,384 to 32,768 windows, about as many as there were viewers to follow, and warming a title's opening used each window for only two records.

A larger cache would move the cliff. Instead each title keeps its saved segments as a sorted list of runs, for good. A title that is wholly saved is one run. A title gets its list at import, or after a restart at its first claim, so nothing is scanned at a start. A claim then reads nothing from the store, unless it is a duplicate.

| option | crowded, 40,000 titles | `-bench Fivefold -benchtime 8000x`, 200,000 titles |
|---|---|---|
| A cache of windows (commit 8aa87db) | 6.7 µs | 19.3 µs |
| Runs for every title (kept) | 5.5 µs | 6.8 µs |

All four ran side by side on a machine that was much busier than for the tables above, so compare only within this one. The price is memory that grows with the catalogue: after 1.7 million records the ledger's live heap was 5 MB with 40,000 titles and 17 MB with 200,000.

It is also safer. A window knew of records that the store did not have yet, so evicting one at the wrong moment would have let in a second hash. Now nothing is evicted.

I did not build the other way out, in which the coordinator vouches that a segment is new. The check at apply is the last defence against a coordinator that is wrong.

## No write-ahead log

The Raft log is already synced, so Pebble runs without its own. The applied index and all totals are one value, written in the same batch as the changes that they count. Whatever prefix survives a crash says exactly where it ends, and nothing is counted by a scan at start.

## Imports

Every node receives and syncs the entry, so its size is multiplied too. Plans differ only in length, so an entry holds each distinct rest of a plan once: 38 bytes a title, against 81 for plain CBOR.

| titles | CPU on each node, until flushed | the same import again |
|---|---|---|
| 40,000 | 53 ms | 89 ms |
| 200,000 | 229 ms | 379 ms |

Method: `-bench Import -benchtime 3x`, before titles kept their runs. With them, on a busier machine, a first import took 72 and 467 ms. Pebble keeps an import's batch in memory for a while after it is flushed: the live heap was then 9 and 43 MB.

## Commands that a node can't read

A malformed command changes nothing, on every node alike. A command of a newer version is different: newer nodes will apply it, so an older node that skipped it would hold a different ledger without knowing. It stops with an error that says to upgrade.

A late boot note is a hazard too. A dead process's note, committed after its successor's, would make its receipts good again, though the disk may have been wiped. So a note says how much of the log its writer had seen, and is ignored if another boot was noted since.

## What failed

- **Restore was not atomic for readers.** It writes a snapshot straight into tables and has Pebble swap them in with `IngestAndExcise`, which I took for one step. A test that reads a record throughout 30 restores passed, and failed on its next run: the record was absent for an instant. A node would have answered that a saved segment was not saved. Reads now share a lock that the swap takes, and the test then passed 300 runs in a row.
- **An idle store used 2.8 ms of CPU a second**, which is over half a core for 200 nodes. Pebble's default compaction scheduler has a 100 ms ticker, needed only when the limit on compactions varies. wick uses the same scheduler without it, and idles at 0.05 ms a second.
