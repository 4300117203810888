# Writing every segment through to the archive

## The problem
When half of the nodes die, a quarter of the segments lose both copies. A warmed cluster suffers most, since viewers of saved titles book no slots. In a simulated evening of 21 nodes at the prices of 1080p masters, viewers then stalled for 36 to 38% of three minutes, and 52 to 55% of newcomers were refused. With every segment also in a bucket, nobody stalled and 1.2 to 2.4% were refused. That simulation gave the bucket no limit.

[The archive](archive.md) had rejected uploads at every save, for the cost of a third copy. That cost stands, and is now paid by every cluster that has an archive.

## The choices
| question | chosen | rejected, by reasoning |
|---|---|---|
| When | After the commit, by a holder, in the background | Before the reply: the bucket's latency and outages would reach every cold start. |
| Who knows that it arrived | Nobody. A viewer's read asks the bucket after the holders, and checks the hash. | A log entry for each upload would double the log. |
| Who uploads | The holder that the digest names. A node that wants to evict asks that one. | Whoever evicts. Both holders then sent the same object, 1.8 times what was evicted, and SeaweedFS made them wait for each other. |
| When it is read back | Before a copy is dropped | At each upload: twice the bytes, and the request carries two hashes anyway. |
| How gaps are found | The keeper lists each track, daily and after any node's start or death | A `HEAD` for each segment costs a thousand times the requests. A listing on each node costs as many times more as there are nodes. |
| When both holders are gone | The keeper asks for the object's size, and records the segment as evicted. | To read it, as before, would pull a quarter of the catalogue through one node. A holder that returns still reads the object before it drops its copy. |

## On real nodes
`benchmarks lose-half --nodes 15 --hosts 15 --slots 5 --viewers 900 --fold 10 --titles 2000 --burn 0.0002 --ramp 30s --duration 5s --episode 45s --seed 1` kills seven nodes. Encodes are emulated, and segments have 0.005 of their size. The bucket is SeaweedFS 4.18 on the same machine, with no added delay. One build ran alternately without and with `--up=--archive=…`, on 20 quiet cores. The figures cover the next 45 s.

| | no archive | written through |
|---|---|---|
| stalls, % | 7.9, 6.9, 6.3 | 0.16, 0.006, 0.002 |
| 503s to viewers who were watching | 55, 3, 0 | 0, 0, 0 |
| newcomers refused, % of 153 | 17, 24, 17 | 2.6, 3.3, 3.3 |
| admitted starts in time, % | 97, 98, 96 | 100, 100, 100 |
| segments encoded again | 514, 644, 534 | 0, 1, 4 |

The goal for refusals is 3%, so two runs missed it by one viewer.

**The bucket's load,** from its own counters every 10 s, so the times are rough:

| | reads and `HEAD`s a second | writes a second |
|---|---|---|
| before the loss | 50 to 70 | 100 to 130 |
| after it | 80 to 120 | 60 to 120 |
| as the grace ends, for 10 s | 400 to 490 | 100 |

The last row is the keeper, asking once for each segment that lost both holders. Viewers read 19 to 22 MB from the bucket. At real sizes that is 0.7 Gbit/s, or a quarter of what 900 viewers play at 3 Mbit/s. For 25,000 viewers it would be 20 Gbit/s, by calculation. No distant bucket was tried.

## What it broke
Much had assumed that an object means an eviction.

- **Repair refilled disks from the bucket.** After the restore of an old backup, holders that lacked a copy found it there, and would have fetched the whole archive. Only viewers' reads now ask the bucket without the record's word.
- **A slow link failed every transfer.** Uploads of new segments took the link from evictions, which free the room that viewers need. They now wait while the link is slow and the disk is crowded.
- **A node that restarted between two looks of the keeper** forgot its uploads, and no pass followed. The keeper now watches the boot numbers too.
- **After each start of the whole cluster,** the keeper would have listed every track that has objects and no evicted segment, which is now nearly all. It lists those with no record at all. So a ledger that went back to a snapshot, and has some records of a track, no longer regains its others from the bucket. They are encoded again.
- **A recovery could have listed the bucket before the disks had spoken,** and so evicted everything. It now waits for them, for up to a minute. I saw these last two by reading.

## What it does not do
- A node that dies while it uploads makes a deletion of that title [wait for 16 minutes](fencing-uploads.md#what-it-does-not-cover). That was rare, and became likely for a title that was being watched. It [now holds](fencing-uploads.md#the-empty-object-was-not-enough) only for a store without conditional writes.
- A bucket that is slower than the saves still fills the disks, and new viewers are then turned away.
- Holders that return after the grace read back each segment that they shared, and then drop it.
