# Store: one file a copy, named by its hash

## The problem
A segment is served only after two copies are synced, so the way a copy reaches the disk is on every cold start. The fleet writes 2,900 copies a second. Emulated on one machine, those are 3 to 10 kB each and share one disk; real ones are 0.4 to 2.5 MB.

## Options
`BenchmarkSyncWays` (commit 7de0fc4, since removed) offers three seconds of saves at a fixed rate, so a slow way can't hide by slowing its own load. The machine is a 32-core AMD EPYC VM with ext4, without a journal, on a write-back virtual disk. Other builds were running. Each cell gives two runs.

| way | syncs | 6 kB at 2,900/s over 200 stores: p50 ms | p99 ms | CPU µs a copy | 1.6 MB at 40/s: p50 ms |
|---|---|---|---|---|---|
| no sync (unsafe; the floor) | 0 | 0.04, 0.04 | 0.3, 0.2 | 93, 79 | 0.6, 0.7 |
| a new folder a title; sync, rename, sync both folders | 3 | 1.20, 1.62 | 3.2, 36 | 443, 544 | 2.9, 3.2 |
| **sync, rename, sync the folder** | 2 | 0.82, 0.92 | 3.8, 3.4 | 378, 388 | 3.3, 2.7 |
| rename, sync, sync the folder | 2 | 0.65, 0.52 | 7.8, 1.1 | 300, 266 | 2.0, 2.2 |
| rename, then both syncs at once | 2 | 0.37, 0.39 | 1.3, 1.2 | 314, 314 | 2.4, 2.1 |
| append to a pack file, `fdatasync` | 1 | 0.35, 0.35 | 0.9, 0.9 | 201, 202 | 1.4, 1.5 |

The last column comes from an earlier, quieter run of the same code. In the later one every synced way took 5.4 to 7.1 ms.

## The choice
Sync, rename, sync the folder, in 256 folders chosen by the digest's first byte.

- Every safe way is within about 2 ms of the best, against 300 ms of encode. Speed did not decide this.
- Renaming first saves half a millisecond, but two saves of one segment can overlap (a hedge, a repair, a re-encode). The second would put an unsynced file over one whose receipt is already out, and a power cut would then lose a saved copy.
- A pack halves the CPU, which is 0.5 core over the whole fleet. It needs an index, recovery of a torn tail, and compaction before a swept or drained copy gives its space back. With files, the folder listing is the index and `sha256sum` checks a copy.
- A folder a title reads better, but prewarm makes the openings of 40,000 titles first, and nearly every one of those would pay for a third sync and a 4 kB folder.

The digest is in the file's name. Two encodes that disagree therefore can't overwrite each other, and the ledger alone decides which one counts.

`TestAPowerCutKeepsEveryAcknowledgedCopy` cuts the power before every file operation of twelve saves.

## Wrong guesses
- The first run showed each way slower than the one before it, from 435 to 1,472 µs of CPU, with three syncs beating two. The benchmark deleted its 8,700 files between ways. With the deletion moved to the end, the trend vanished. The likely cause is that ext4 without a journal steps over recently freed inodes, so a benchmark that starts right after a cluster's folder was deleted pays for it.
- The store writes through Pebble's `vfs`, for its crashable file system. Its `Write` is allowed to modify the caller's buffer, and the in-memory one does so under `-race`. The second copy's hash check refused the body, which is how this was found. The store uses `WriteAt`.
