# Where the time goes

## The question
With 25,000 viewers on 200 nodes, which step of a request takes its time, what do the machines do meanwhile, and who are the slowest? On 32 cores this audience starves its own generator, so only separate machines can say. Twenty of 8 cores should do: twenty of 6 left the generator late.

## The run
This is one run of commit 3e978b05, before any of version 10's changes. It has the full counts: 200 nodes of 10 slots, 40,000 titles with nothing saved, and 25,000 viewers. It is **emulated**: encodes hold their slots for their full time, but burn 0.1% of the CPU and make 0.2% of the bytes. Real encodes would have needed 2,000 cores. So the slots' times below are the price list's, and the network and disks carry far less than they would.

```sh
wick init m1 … m20 --nodes-per-host 10 --public --burn 0.001 --bytes-scale 0.002
go run ./bench/benchmarks evening-kill-half --hold 6m --cluster wick.cluster --host m1 --seed 1071 --start-at UNIX --keep runs  # on each
```

The audience rises for 20 minutes and holds for 6, which is *the peak*. Then 99 nodes are killed, the coordinator among them, and *the loss* is the next 3 minutes. The machines were twenty virtual AMD EPYCs of 8 cores, at least 2 ms apart, which also ran the viewers. The steps of requests come from every node's access log: all starts, and a fiftieth of the rest. The machines' shares come from `/proc` and `/metrics`, every 20 s.

## The table
Times are in ms. Steps are given as the typical request / the slowest 1%, and don't add up, since each is ranked alone.

| at the origin | limit | typical | slowest 1% | queue | encode | two copies | commit | fetch | p99 of half / 90% / the last of the machines | why the slowest 1% were last |
|---|---|---|---|---|---|---|---|---|---|---|
| peak: a cold start's segment | 191; 311 at 1080p | 242 | 404 | 3 / 19 | 211 / 307 | 4 / 47 | 12 / 32 | 0.1 / 53 | 349 / 454 / 560 | Slower machines: 84% were at three origins whose hosts withheld 38 to 67% of the CPU. The encode was the largest step in 96%. |
| peak: a warm start's | 2 | 4 | 82 | | | | | 3.5 / 71 | 38 / 130 / 205 | The same three machines had 92%. |
| peak: playing on, saved | 2 | 2.6 | 61 | | | | | 2.3 / 58 | 37 / 111 / 200 | The same three had 84%. |
| peak: playing on, not yet saved (1.7% of requests) | 0, if made ahead | 337 | 1,101 | 27 / 108 | 350 / 1,001 | 5 / 158 | 21 / 98 | 0.1 / 28 | 1,087 / 1,426 / 2,468 | More work: 1080p on few slots. Buffers hid it. |
| loss: playing on, not yet saved (28%) | 0 | 3,287 | 12,961 | **2,822 / 8,069** | 251 / 557 | 5 / 88 | 154 / 712 | 0.1 / 11 | 12,750 / 13,853 / 14,044 | Waiting for a slot, on all machines alike, in the first 20 s. |
| loss: playing on, saved | 2 | 4 | 9,860 | 0 / **8,617** | 0 / 692 | 0 / 20 | 0 / 329 | 3.7 / 9,860 | 9,710 / 11,052 / 14,885 | A fault: both copies were lost, and the new encode waited for a slot. |

The limit of a cold start is the price list's time for two halves on 8 slots each, which is 180 ms at 720p and 300 at 1080p, and 11 ms for two syncs and four round trips. That of a saved segment is one round trip to a holder. So starts at the peak are within 1.3 times their limit, and **the loss is the hard case.**

| as viewers saw it | until the loss | the loss |
|---|---|---|
| admitted cold starts and seeks, with their playlists | 51,936 | 2,943 |
| their p50, on the median machine | 286 ms | 381 ms |
| their p99, on half / 90% / the last of the machines | 605 / 658 / 1,022 ms | 5.1 / 5.6 / 6.1 s |
| the same for 95,352 and 9,667 warm ones | 285 / 341 / 658 ms | 0.8 / 1.3 / 2.1 s |
| the slowest cold and warm | **3.2 and 2.7 s** | **6.8 and 13.1 s** |
| newcomers turned away | none of 107,271 | **8,633 of 15,454** |
| stalls | none | **0.8%** |
| viewers lost, of those who give up after 4 s | none | **3,023** |
| share of the wanted bitrate | 80% | 44% |

P1, P2 and P4 held on every machine's record. P3 was broken 226 times, nearly all after the loss, and P5 3,023 times.

## What the machines did
| | the peak | the loss, after its first 20 s |
|---|---|---|
| slots encoding | 97% | 97% |
| of all slots: for playback, lookahead and prewarm | 6, 89 and 3% | 96, 1 and 0% |
| slots' time that ended in a newly saved segment | 97% | 76% |
| the median machine's cores: user, kernel, interrupts, waiting for the disk, withheld by the host, idle | 17, 15, 3, 2, 10 and 50% | 16, 14, 3, 2, 10 and 49% |
| its disk is busy | 27%, and 74% at most | 26%, and 74% at most |
| it sends | 61 Mbit/s, and 161 at most | 40, and 121 at most |
| wick's own CPU, on all machines | 40 cores | 37 cores |
| the coordinator, and its queue's goroutine | 1.2 cores; 21% busy | 1.4 cores; 34% busy |
| a commit at the leader | 9 ms | 164 ms |
| log syncs, on all nodes | 6,500 a second, for 47 commits | 3,000, for 31 |

## What follows
- **At the peak the slots are busy, so each must be given less to do.** They were 97% full and viewers still got 80% of their bitrate. Viewers fetched 1.16 times what they watched. No wait in the queue, the copies or the log matters yet.
- **The tail at the peak is slow machines,** and a request is only as quick as its origin. Only a front that hedges could move those. There were also two elections with no stated fault, near minutes 11 and 17, which were not traced.
- **After the loss everything waits for a slot.** Lookahead ends, and a fifth of the slots' time makes no new segment, presumably because it makes lost ones again. Copies in two zones, and copies written through to the archive, should give that fifth back.
- **A bare majority commits 18 times as slowly,** since it waits for its slowest machine. That is small beside the queue here, but it is all of a start's slack when slots are free.
- **Origins counted about 17,000 cold starts during the loss, where viewers made 2,943.** A viewer who gives up a request and changes its variant passes for a start, so it jumps the queue and can be refused. That is one more reason to decide in one place what a request is.
- **Coordination costs 40 cores for 25,000 viewers,** which is 2% of the slots that they need. Part of it is every node syncing the log 32 times a second. It will not stay small at forty times the audience.

A guess that was wrong: 8 cores a machine were expected to keep the generator on time. They did on most, but on the machine whose host withheld two thirds of the CPU it ran 102 ms late at p99, and that is in the viewers' times.
