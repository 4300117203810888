# An old cluster: 20 million saved segments, and then the whole catalogue

## The problem

Every node holds the whole ledger, which only grows. Anything that scans it, or keeps something in memory for each record, passes every test on a young cluster and fails years later. The goals at 20 million records were: lookups as fast as on an empty ledger, under 1 GB a node, a restart in 5 s, an empty node caught up in 60 s without hurting playback, and a successor dispatching in 1 s.

## Method

```sh
go test ./test/old -run '^$' -bench Age -benchtime 1x -timeout 60m                      # 3 minutes, 3 GB of disk
go test ./test/old -run '^$' -bench Age -benchtime 1x -timeout 60m -records 200000000   # 18 minutes, 22 GB
```

The benchmark applies the records through the ledger's own rules, interleaved as 5,800 viewers of 40,000 titles would make them, and starts five real nodes of 32 slots on the result. Twenty viewers a second then seek to unsaved segments, at rest (600 of them) and while a wiped node catches up (97 at 20 million). Encodes are emulated (`--burn 0.002 --bytes-scale 0.005`). The machine was a 32-core AMD EPYC virtual machine with 125 GB of memory, busy with other work.

What it leaves out:

- The old segments' files. Their records name two further members that stay switched off, so a node's inventory and scrub of millions of files are not measured.
- A cold disk. The ledgers fit in the page cache, and the five nodes share their tables by hard links. On a node with less memory, a lookup of a rarely watched title costs a disk read or several.
- A network. The catch-up ran over loopback; at 1 Gbit/s, 20 million records would need about 10 s, and 200 million about 100 s.

## Results

| saved segments | 1,000 | 20 million | 200 million (two runs) |
|---|---|---|---|
| ledger on disk | 5 MB | 1.0 GB | 9.9 GB |
| lookup of a random saved segment, in process: median / p99 | 1.3 / 3.2 µs | 17 / 56 µs | 21 / 67 and 38 / 282 µs |
| the same over HTTP: median | 0.25 ms | 0.43 ms | 0.39 and 0.35 ms |
| cold segment, less its encode: median / p99 | 4.0 / 12 ms | 3.9 / 8.4 ms | 3.7 / 8.7 and 5.8 / 20 ms |
| warm segment: median / p99 | 1.1 / 6.0 ms | 1.1 / 3.7 ms | 1.1 / 3.4 and 1.5 / 8.7 ms |
| an empty node is ready | 0.3 s | 4.8 s | 46 and 75 s |
| cold segment meanwhile, less its encode: p99 | too few | 16 ms | 19 and 26 ms |
| a killed node is ready again: worst of 5 | 0.55 s | 0.55 s | 0.55 and 0.57 s |
| coordinator's death to a saved cold segment, less its encode: worst of 5 | 0.66 s | 0.75 s | 0.72 and 0.71 s |
| peak memory of any node | 49 MB | 85 MB | 123 and 115 MB |

The first two columns are from commit 8b52871. The last is from two runs before titles kept their runs in memory (see [the ledger](ledger.md)), and the second of those had the busier machine.

Four goals are met with room. The first is not: a lookup of a random key is 13 times slower than on an empty ledger, though 15 µs does not show in a viewer's times.

## Why it holds

- Totals and per-node counts are one stored value, so a start reads a few hundred keys.
- Titles are ranked by a stored index, which prewarm reads a page at a time. A takeover reads none of it before it dispatches.
- A snapshot is the store's pairs in order. The receiver writes them straight into bottom-level tables and swaps those in. That took under 5 s, where applying the same records as commands took 74 s.

Sending Pebble's own files would save the receiver's table building. I did not build it: 5 s was far inside the goal, and a stream of pairs is the same bytes from any replica and any version of Pebble, so it also serves to compare replicas in tests. At 200 million the goal of 60 s is marginal, and a real network would be the limit before the CPU.

## What did not help lookups

I expected the 16 MB block cache to be the cause, with index blocks falling out of it. It was not. Random lookups of saved segments in the 20 million ledger, 100,000 each:

| block cache | median | p99 | peak memory of the process |
|---|---|---|---|
| 16 MB (kept) | 17.2 µs | 51 µs | 111 MB |
| 32 MB | 17.8 µs | 59 µs | 140 MB |
| 64 MB | 16.6 µs | 56 µs | 236 MB |

The ledger had three levels, and a lookup reads a data block from each. No cache that fits a node holds a gigabyte of those, and each megabyte of cache cost between two and three of memory.

## A finding on the way

In the first run the median cold start was 605 ms with most slots idle, on the young cluster too. The queue narrowed every start to one slot a part once there were more starts than half the nodes, however many slots those had. Narrow starts last longer, which kept the count high. The rule now follows slots.
