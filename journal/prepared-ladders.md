# Prepared ladders

A service pays more for bits than for cores. wick's quick recipe took about 1.65 times the bits of x264 `medium` at equal quality, and prewarm used that same recipe on cores that idle for most of the day. This entry is about the mechanism that lets idle cores make a cheaper ladder. It is not about the encoders.

## Where a prepared track lives
Titles that exist had to gain it with no import, and no cacheable URL could change.

| option | verdict |
|---|---|
| A new revision that lists the slow tracks | It is a decision in the ledger, so it races with staging and with operators, and a recovery must order it. A revision also can't go back to the quick ladder for a minute while two nodes are down. |
| A track with a hashed name of its own, derived from the quick one's | `Title.Names` feeds the replicated rules of deletion. Nodes of the last release would mark other names than new ones, and each tombstone, merge and listing would need to know of forms. |
| **A further rendition under the quick rung's name** | Whatever acts on a name covers it unchanged: takedowns, staging, keys, backups, repair and the archive. The ledger needed one line in its coverage, and a rule that such a claim waits for the end of an upgrade. |

Neither of the first two was built. The price of the third is that the name does not hash the slow recipe. So a form's number stands for that recipe for ever, and a better one is a new form. Video's 64 renditions have room for one more, and the numbers from 192 are free.

I expected to need new paths for manifests. None was needed: `master.m3u8` and `manifest.mpd` already differ between viewers, and no cache keeps them.

## When to prepare
A prepared ladder helps the evening too, since it is a whole title saved. But it costs four or more times as much, and is worth nothing until its last segment. So the planner asks its own outlook whether the slots could carry twice the recent peak, and prepares only then. The margin was chosen before the runs below, and not tuned.

Simulated, with stand-in prices and slow H.264 at four times those: 80 slots, 1,600 titles of 90 minutes, one evening before with another seed, then the idle hours, then an evening of 35 minutes. Half of the players obey steering. One run each. A cell is the share of viewing that was prepared, and then the cold starts without and with preparing.

| viewers | 1 idle hour | 12 | 168 |
|---|---|---|---|
| 150 | 35%; 283, 338 | 54%; 97, 134 | 55%; 0, 0 |
| 325 | 0%; 639, 639 | 60%; 220, 353 | 60%; 0, 0 |
| 650 | 0%; 1,273, 1,273 | 54%; 435, 569 | 67%; 0, 0 |
| 1,300 | 0%; 2,398, 2,398 | 0%; 837, 837 | 73%; 0, 0 |
| 2,600 | 0%; 3,792, 3,792 | 0%; 1,617, 1,617 | 79%; 0, 0 |

Refusals were the same with and without in all fifteen: 848 for 2,600 viewers after an hour, and otherwise none. So were the ladders that viewers got, and nobody stalled. **The cost is cold starts,** up to 1.6 times as many after 12 hours. Each was still in time. After a week the share stops where titles have too few viewers to be worth it, since the model has only one evening of history.

`TestPreparingLaddersRefusesNobodyMore` keeps four such cases, at half the size. With slow H.264 at seven times the price, as real video has it, those had 21% and 0% prepared after an hour, 41% after 12 and 63% after a week, and again refused nobody more.

### What is worth it
My first rule was a floor on the bytes saved for a core-second. On paper it left out a watched clip of still slides, whose few bits are no fault of its viewers. So the floor is on viewing alone, a quarter of the title's length, and the bytes only give the order.

The first whole-cluster test found a title prepared that nobody had watched. `wick up` sent a HEAD to `master.m3u8` to learn whether URLs need signing, and that counted as a viewer. It now asks for a short ladder, which admits nobody. A monitor that polled `master.m3u8` still counted. Leaving out HEAD would miss most monitors, and telling clients apart by address fails behind a CDN. But each node already notes when it last sent a title's video, and that note outlives elections. So the coordinator asks all nodes before it prepares a title that has arrivals. A monitor still raises the rank of a title that somebody has played.

A stand-in is prepared only on request. Its prices are the yardstick between versions.

### A slow encoder that fails
At first its failures counted as the source's. The title showed as broken though it played, and its quick prewarm rested. The queue now keeps each form's troubles apart, and a node that fails at a prepared segment tries the quick one to learn whether the source is at fault.

## What viewers notice
[The performance page](../docs/design/performance.md#while-ladders-are-being-prepared) has the runs on real cores. The ladders were pinned, so that there was always such work. Each start and seek figure is a median of five.

I expected slow starts for want of a spare process, since a slow encode holds about 1 GB and the pool drops idle processes to stay within its memory. The steps don't show that. The wait in the queue stayed at 1 ms, audio was no slower, and the encode took 4 to 7% longer for a start. A start runs on two of the four nodes, while the other two go on preparing, so my guess is the caches and hardware threads that all four share. I did not test it, and changed nothing. To suspend every node's background work for each start would cure only nodes that share a machine.

Preparing kept 17 to 22 of the 32 cores busy, not all. I did not look for the cause.

The trials at the limit measured only 35 s each, and one audience. They would not show a loss of a few percent in viewers a core. The worst of the six, with 58% of the bitrate and 3% of its time in the lite rung, was one that prepared. Its encoders took no more CPU time for a segment than the others'.

## A lost segment
The test has seven nodes of one slot, a rung that takes 8 s a segment, and a player with a buffer of 12 s. Its holders die, or both copies of the last 17 segments rot.

| | stalls, holders dead | copies rotten |
|---|---|---|
| made again when asked for | 0.5 s | 7.7 s |
| the origin orders the next eight at once | 0 | 0 to 0.3 s |
| the nearest first | 0 | 0, but 4.2 s in some runs |
| and no longer all on the origin's node | 0 | 0 in eight runs |

The queue gave a rebuild to the origin that asked, while that had "room", and room includes an overcommit. Three 8 s jobs stood in line on one slot beside idle nodes.

My first version of the test passed with the look-ahead switched off. A node that has just started checks its copies, so repair had mended everything before the viewer came.

Each segment that is ordered ahead books a viewer of its own while it is open. With every copy lost, that booked 6 to 10 slots for a stream that needs 2. It errs towards refusing newcomers, and only while segments are being made again.

## What a great loss costs
Simulated, with 40 slots, 800 titles, 12 idle hours, no archive and no zones. The figures are for the three minutes after the loss. The model's origins order nothing ahead.

| viewers, and nodes lost | prepared viewing | stalls without, with | newcomers refused without, with |
|---|---|---|---|
| 160, a quarter | 58% | 0, 0 | 0, 3% |
| 325, a quarter | 50% | 0, 0.01% | 0, 17% |
| 650 after a week, a quarter | 72% | 0, 3.2% | 0, 2% |
| 160, half | 58% | 0, 6.5% | 23%, 99% |
| 325, half | 50% | 0.1%, 37% | 77%, 99% |
| 650 after a week, half | 72% | 5.6%, 41% | 96%, 100% |

Those runs price slow H.264 at four times the quick rung, which was a guess. The finished encoder measured seven times, and the same four evenings then gave:

| viewers, and nodes lost | prepared viewing | stalls | newcomers refused |
|---|---|---|---|
| 160, a quarter | 50% | 0 | 21% |
| 325, a quarter | 42% | 0.7% | 27% |
| 160, half | 50% | 35% | 99% |
| 325, half | 42% | 51% | 99% |

Half of the nodes take both copies of a quarter of the segments, and steering only moves a viewer within its ladder. [Extra copies](prepared-losses.md) have since cured that, and changed how far ahead origins look and how that is booked.
