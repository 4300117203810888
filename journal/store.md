# Store: files named by their hash, and packs for small copies

## The problem
A segment is served only after two copies are synced, so the way a copy reaches the disk is on every cold start. The fleet writes 2,900 copies a second. Emulated on one machine, those are 3 to 10 kB each and share one disk; real ones are 0.4 to 2.5 MB.

## First round: time for one save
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

I chose files. Sync, rename, sync the folder, in 256 folders chosen by the digest's first byte.

- Every safe way is within about 2 ms of the best, against 300 ms of encode. Speed did not decide this.
- Renaming first saves half a millisecond, but two saves of one segment can overlap (a hedge, a repair, a re-encode). The second would put an unsynced file over one whose receipt is already out, and a power cut would then lose a saved copy.
- A pack halves the CPU, which is 0.5 core over the whole fleet. It needs an index, recovery of a torn tail, and compaction before a swept or drained copy gives its space back. With files, the folder listing is the index and `sha256sum` checks a copy.
- A folder a title reads better, but prewarm makes the openings of 40,000 titles first, and nearly every one of those would pay for a third sync and a 4 kB folder.

The digest is in the file's name. Two encodes that disagree therefore can't overwrite each other, and the ledger alone decides which one counts.

`TestAPowerCutKeepsEveryAcknowledgedCopy` cuts the power before every file operation of twelve saves.

## What that missed
The first run of 200 nodes with 25,000 viewers on one disk collapsed. About 7,000 threads were blocked on the disk, 5,255 of them in the kernel's writeback throttle, and nodes declared it stalled 1,021 times. There were two causes.

1. **Hedges had no budget.** A slow save tried up to eight nodes, which all had the same disk. Commit 1241468 gave hedges a budget, limited a node to five writes at once, and made prewarm back off.
2. **The disk was near its ceiling.** With the first fixed, it still stood at 23,500 write requests a second, with hundreds of threads waiting. The benchmark had the disk to itself. In a cluster, 200 Raft logs sync there too.

## Second round: the most that the disk can sync
`BenchmarkSyncCeiling` (commit a8228e2, since removed) has 200 stores save 6 kB as fast as they can, for a second each way, in turn, three times.

| way | saves a second |
|---|---|
| a file: sync, rename, sync the folder | 6,756, 5,544, 7,203 |
| a file with one sync (safe on some file systems only) | 10,781, 10,883, 11,365 |
| append to a pack | 11,937, 11,383, 11,885 |
| **overwrite zeros in a pack** | 18,082, 18,571, 20,389 |
| the same with `O_DIRECT` | 28,911, 30,859, 30,228 |

A plain append is no better than one sync of a new file, because both write an inode. The gain comes from writing over blocks that the file has already. So a pack is extended with 256 kB of zeros whenever an entry passes its end.

| also considered | why not |
|---|---|
| `O_DIRECT` | Every read of a fresh copy would then go to the disk. |
| a journal, with files written lazily behind it | The files' writes still happen, in bursts, and a checkpoint needs `syncfs`, which flushes every node on the disk. |
| small copies in Pebble | It treats a full disk or a rotten block as fatal, and here those must cost one copy. |
| packs for every size | Real segments would be written twice, zeros first, to save about 1 ms. |

Copies up to 64 kB go in packs (commit 6532bd2). That is the emulated fleet, and the last segment of some real titles. The index is in memory and is rebuilt at each start, so packs stop at 1 GiB a node.

The fleet at 80% load, from `go run ./benchmarks peak --seed 1 --fold 2` on an otherwise idle 32-core machine with one disk, one run each:

| commit | both copies, p50 / p99 | commit of the record | cold start | warm start |
|---|---|---|---|---|
| 8156b70, files | 549 / 1,500 ms | 222 / 527 ms | 1,157 / 4,788 ms | 23 / 2,756 ms |
| 90904d2, packs | 2 / 16 ms | 12 / 33 ms | 278 / 373 ms | 3.6 / 33 ms |

Packs are not the only difference. The hedge budget, exchanges and fewer Raft syncs came in between, and the ramp was 45 s in the first run and 90 s in the second. In profiles, also under different loads, `Put` fell from 16% of a node's CPU to 5%.

## Wrong guesses
- I judged by latency at the target rate, when the question was how much room that rate leaves.
- The first run showed each way slower than the one before it, from 435 to 1,472 µs of CPU, with three syncs beating two. The benchmark deleted its 8,700 files between ways. With the deletion moved to the end, the trend vanished. The likely cause is that ext4 without a journal steps over recently freed inodes, so a benchmark that starts right after a cluster's folder was deleted pays for it.
- The store writes through Pebble's `vfs`, for its crashable file system. Its `Write` is allowed to modify the caller's buffer, and the in-memory one does so under `-race`. The second copy's hash check refused the body, which is how this was found. The store uses `WriteAt`.

## Do sound and subtitles need packs?
No. `go test ./internal/storage/disk -run xxx -bench Put -benchtime 3000x`, three runs on one disk that other work was loading heavily, in copies a second:

| | packs | files |
|---|---|---|
| subtitles, 100 bytes, one writer | 2,638, 1,165, 2,654 | 547, 393, 537 |
| sound, 64 kB, one writer | 1,708, 974, 1,156 | 457, 382, 349 |
| sound, four writers | 1,243, 1,052, 1,341 | 1,491, 1,320, 1,299 |
| the emulated fleet: 6 kB, 200 stores | 12,434, 13,145, 12,077 | 8,032, 7,245, 6,099 |

A node's ten slots feed about 30 viewers, who ask for 8 segments of sound a second. A file costs each 2 ms, beside an encode of 300. So sound went to files, by lowering the limit to 16 KiB (commit 363f17e), which also spares each start the reading of a gibibyte.

Packs stay for two other reasons. Release 0.1 wrote them, so their reader, index and compaction are needed anyway, and only the writer's 90 lines could go. And the emulated fleet writes 2,900 copies a second to a disk on which 200 logs sync too, which is what collapsed above.

On an idle 8-core VM the same benchmark gave 5,200 to 5,500 against 1,050 to 1,240 for subtitles, 2,140 to 2,230 against 970 to 1,200 for sound, and 11,600 to 19,000 against 8,000 to 8,500 for the fleet. So real segments of any size would do well enough in files.

I then ran the fleet on one disk with and without packs (commit 7d3b02d, with `maxPacked` at -1), alternately, on a 32-core VM: `peak --fold 1 --ramp 20s --duration 20s --data .`. The ramp was my mistake. It brought 25,000 viewers in 20 s, the machine was overrun either way, and cold starts took over 10 s. What is left is a measure of how much each got done when saturated:

| P2's count of checks, which grows with the segments served | first pair | second | third |
|---|---|---|---|
| packs | 24,807, while the host withheld 560 s of CPU | 46,851 | 43,093 |
| files | 29,550, while it withheld 350 s | 30,510 | 30,094 |

With files a saturated fleet did about two thirds as much. Packs stay, for the emulated fleet on one disk and for release 0.1's data, and not because sound or subtitles need them.

## Where copies go, and how reads are checked

The node that encodes a segment syncs one copy and sends the other to another host: to the node at which a viewer waits, or else to the segment's *home*, which is the node that the shipped front asks for it. It goes around nodes that are slow, full, draining or down. Both copies share a host only if no other host takes one, and repair parts them later.

The home was HAProxy 2.6's private ring, copied. HAProxy 3.0 has another, so there 93 of 1,000 requests reached the home of ten nodes. Now a node that is asked for another's segment names the home in its reply, and the front remembers that for one of 65,536 parts of the ring. With HAProxy 3.0.0 and ten mock nodes, a file's second request always reached its home. Of files never seen before, 56% did after 50,000 requests, 81% after 100,000 and 96% after 200,000. HAProxy 2.6 is never corrected, and stays at 100%. A restarted front learns again. With hundreds of nodes, many parts span two homes, which we did not measure.

| not built | why |
|---|---|
| A map file that wick prints. | It must be made again for each change of members, and nothing says when it is stale. |
| A hash of our own in HAProxy's rules, as a list of guesses at a server's name. | It takes about 50 rules a request, and fails once ids are sparse. It would also move every saved segment's home. |
| Copying 3.0's ring too. | The next release may change it again, and copies that were placed for one front are wrong for the other. |

Under a node's `segments/v1/`, a copy is a file named by its title, rendition, index and SHA-256. Copies of up to 16 KiB, such as subtitles, share files in `packs/`. Every read is checked before a byte is sent, by an XXH3 checksum that was recorded with the SHA-256. The scrubber and repair's writes check the SHA-256 itself, as do reads of segments that release 0.1 saved.
