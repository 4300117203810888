# More viewers on each core

## The problem
The goal was 1.35 times the viewers of commit 3e978b05, at the [floors of quality](capacity.md). The codecs are near their floor, so the rest had to come from the scheduler. **The goal is missed: [a later search](viewers-on-24-cores.md) gave about 1.2 times.** Three changes were kept and two [reverted](#why-those-two-were-reverted), and each has its own gain below. [The first search with real video](#the-search-with-real-video) ran on a host that withheld CPU, and found neither build's limit. Televisions did gain 1.3 times in its one quiet pair of trials.

## Method
- **Real** is one trial of `bench/capacity --ramp 45s --duration 55s` on 24 cores, with a log of each job.
- **Simulated** is `test/evening` with the same viewers on 24 slots, at prices that were taken from that log: 1.55, 1.8, 2.2 and 3.1 slot seconds from 360p to 1080p. Its seeds are none of the tests'. A search gives the most viewers a slot at the floors, to about ±0.02. Scripts differ by a factor of three in how many watch for one `--viewers`, so each is first scaled to the same audience.

The switches, the search and the log are in the commit "Try rules for slots, ladders and deadlines, as an experiment". Those of the later sections are in "Try deadlines, bounds and advice for short buffers, as an experiment".

## Where the cores go
These real trials have 34.2 viewers and timer slack, on a quiet host.

| | bitrate | cores busy | fetched / watched | segments of 360p |
|---|---|---|---|---|
| players that adapt | 60% | 92% | 1.33 | 48% |
| players that keep their rung | **88%** | 81% | 1.25 | 25% |

So the largest loss is neither idle cores nor overhead. **A player that has room in its buffer sees only the pace at which it is served.** On a full cluster that is about 3.3 s a segment, and players step down from about 3 s. A lower rung saves little, so the pace hardly improves, and they step down again. That is also the likely reason why equal runs differ: near that pace, a small change of speed tips many players. On a busier host, where a segment took a tenth longer, this audience got 59% with the advice below, and on the quiet one 60% without it.

| of the encoders' CPU, with players that adapt | |
|---|---|
| jobs that go on with their decoder | 85% |
| starts and seeks | 4% |
| other jobs that need a new decoder, with their whole encode | 8% |
| cancelled jobs | 3% |
| jobs that had to start a process | under 1% |

## Kept: timer slack
Go's monitor thread polls every 20 µs after each long call into a codec. In a busy cluster the encoders' monitors woke about 10,000 times a second on 8 cores. With 10 ms of timer slack on every thread, 64 segments took 0.945 of the CPU, with the same bytes. But a wide start took 20 ms longer, presumably because Go's scheduler naps for microseconds before it steals a goroutine. So only the monitor gets the slack.

Its wake-ups fell from 830 to 64 for each CPU second of the encoder, and 14 segments kept their bytes. The CPU of this form was not timed again. On three busy cores, wide starts then took 1.07 and 1.21 times as long, in two runs of 14 pairs. A goroutine in a codec holds one of Go's processors until the monitor takes it back, and there were only three. With at least 16, one more run gave 0.98. Each of those figures is good to about ±0.1.

## Kept: telling a player what its line carries
Shaka takes the mean of its own estimate and the `etp` of CMSD. The queue knows when each segment was ready, so the time from then until the next request bounds the download. A steering poll passes that on (`queue/throughput.go`).

| | without | with |
|---|---|---|
| simulated, viewers a slot; 24 seeds | 1.50 | **1.62** |
| simulated, bitrate at 1.78 viewers a slot; 30 seeds | 57% | 62% |
| simulated, bitrate of 2,000 slots at 2.25 and 2.54 viewers each; one seed, first version | 67, 57% | 71, 62% |
| simulated, stalls after one host of three is lost; 30 seeds | 0.019% | 0.028% |
| simulated, requests that wait for over 3 s at the limit | 13% | 19% |

Only half of the bench's players are Shaka, and its model had to learn `etp` for any of this to show. On 2,000 slots the gain is about 1.06 times. The stalls after a loss rose in each of three comparisons, though they stay far below the floor of 0.1%. Quality and buffers draw on the same slots.

**The real Shaka showed a fault that its model could not.** The first version gave no advice below 8 s of buffer, which cost nothing in simulation. But Shaka throws a segment away at each switch. It climbed at 8 s, dropped below that, lost the advice and fell again. Now a short buffer gets just enough advice to keep its rung. These are its 30 segments in Chromium, one run each, with 0 for 360p and 3 for 1080p. Every segment takes about 3 s to encode, and none of them stalled.

| line | advice | rungs |
|---|---|---|
| 20 Mbit/s | none | `111111000000000000000000000001` |
| | the first version | `111000000000003322222221100000` |
| | now | `111111111111111111333333333333` |
| falls to 1.5 Mbit/s at segment 18 | none | `111000000000000000000000000000` |
| | now | `111111111111333333311111111111` |

`go test -tags manual ./test/adapt -run ShakaKeeps -parallel 4 -v` plays them again.

- An oracle that knew each line did no better than the measurement.
- At the stand-in's prices, where 360p costs a quarter of 1080p, advice gave 3 points of bitrate. The loss of half of the nodes then stalled viewers for 4.7 to 5.1% on its test's seed, where it had been 4.4%. Six other seeds showed no difference. A step down is real relief at such prices, so there is no advice.
- A queue that leases whole runs does not note when each segment was saved, and gives none either.

## Kept: lending the slots that encodes leave unused
A job log showed that playback uses 0.83 of the CPU time of its slots. So with every slot taken, a tenth of the cores idled. Each task now measures what it leaves unused, and the gate deals that out again (`gate/lend.go`). These are real trials of 34.2 viewers, in turns on a quiet host.

| | bitrate | cores busy | segments in the window | cold p99 |
|---|---|---|---|---|
| no lending | 64, 84% | 87, 89% | 508, 499 | 502, 456 ms |
| **what is unused, up to a quarter of the slots** | **84, 91%** | **97, 97%** | **558, 590** | 583, 517 ms |

That is 14% more segments, and the idle share falls from 12 to 3%. The next rows also had an earlier form of the leeway below, so compare them only with each other.

| | bitrate | cores busy | cold p99 |
|---|---|---|---|
| no lending | 81% | 86% | 528 ms |
| lending | 91, 87% | 98, 97% | 517, 526 ms |
| and one slot for each job, with moves to idle workers | 84, 90% | 97, 97% | 708, 517 ms |
| four slots of eight are always lent | 89, 82% | 98, 98% | 692, 1,048 ms |

So once the unused time is lent, narrower jobs have nothing left to gain, and lending without measuring only slows starts. Equal trials differ by 20 points without lending, and by 7 with it.

## Reverted: a viewer who is about to run dry is overdue
The advice did cost stalls after the loss of a host, though less than 30 seeds had suggested. Over 400 they were 0.021% without it and 0.026% with it, which differ by 0.004 ±0.002. Requests that waited for over 3 s went from 33 to 36%. Giving no advice after a loss left 0.025%.

Over half of those stalls were waits for the second segment after a start or a seek. On a full cluster every request is overdue, so a deadline of "now" put a dry viewer behind all who had waited. A request is now due 2 s before its buffer ends at the latest, which may be in the past.

| simulated, 96 seeds | stalls after the loss | waits over 3 s |
|---|---|---|
| no advice | 0.020% | 34.3% |
| advice | 0.023% | 35.5% |
| **and 2 s, with the leeway below** | **0.015%** | **34.8%** |
| and 4 s, with no leeway | 0.012% | 34.1% |

The last two rows also booked seeks sooner, which [was not kept](what-a-viewer-plays.md#a-second-look-at-the-mixes). With 4 s, a full cluster of unsteered players kept 34% of its requests waiting, where 2 s gives 25% and no rule 21%. The first version left out viewers without tickets, who then stalled a hundred times as much.

The bench's Shaka needs no setting to read `etp`. In Shaka 5.3.8, `cmsd.enabled` is true by default and the weight is a half, and a header without `etp` ends the advice. The model does the same. It still does not lose a segment at a switch.

## Reverted: leeway for buffers where steering can make room
At the limit only 67% of the slots are booked, since the rest fills buffers. Yet short buffers lowered the bound on bookings to 45%, so steering allowed only two thirds of the bitrate. As far as the bookings are of steered players, the bound now falls only to 90%, and quality gives way a tenth later. Nobody is held back on purpose: the buffers shrink because the slots go to quality.

These are simulated points of bitrate at 1.9 viewers a slot, from a regression over 120 random settings of 21 switches, to about ±0.4.

| switch | bitrate | stalls, in thousandths of a percent | kept |
|---|---|---|---|
| the bound falls only to 90% | +3.0, and most of the lite rung goes | +22 | yes |
| quality gives way a tenth later | +3.5 | +22 | yes |
| dry viewers are overdue, by 4 s | −0.1 | −18 | by 2 s |
| Shaka may climb from 4 s of buffer, not 12 | +1.9 | +4 | no: the real one loses a segment at a switch |
| the steps that save much come later too | +0.9 | +3 | no: 2 points more requests wait |
| deadlines by a steady cadence | +1.1 | +18 | no |
| one slot for each job; moves to idle workers | +0.8; 0 | +6; +3 | no |
| whole ladders | −0.9 | +6 | no |
| no lookahead in the lowest rung; always some in the others | +0.3; −0.2 | +4; +1 | no |

**The price is waits.** With nearly these rules, 1.77 viewers a slot got 68% of the bitrate for 62%, and fetched over watched fell from 1.36 to 1.28. But 30% of the requests waited for over 3 s where 22% had, and 11% for over 4 s where 7% had. A player that is served at the pace of play must wait for about 3 s, so the goal of 1.2 would need more of that.

There is no leeway in two cases. After the loss of a host it raised waits over 3 s from 34 to 41%. And with masters whose lowest rung takes 3.6 s, it raised stalls from 0.5 to 1.7%.

## Why those two were reverted
They are in the commit "Serve a nearly dry viewer first, bound starts without tickets, and let steered buffers give way". With it, seed 2359 of the simulation fails. A start without a ticket has used up the allowance, and is leased to a worker that is busy with an earlier deadline. It is refused there, though another worker has been idle for 250 ms. Nothing moves a lease that has not begun.

Without the bound on such starts, seed 1719 fails instead, on a start that waited for a slot for 257 ms. To take out parts until the seeds pass would prove nothing, so all of it went. The advice therefore still costs its 0.004 points of stalls after the loss of a host.

The code of both is lost. A build that had them was searched once on a quiet machine, and carried **1.25 times the viewers of 3e978b05, and 2.8 times those of one ffmpeg a viewer.** They also cut the simulated mixes of habits that stall from 28 of 200 to 22. Only those figures were kept, and not the trials, so their resolution is unknown. [Without the two rules](viewers-on-24-cores.md), another search gave 1.19 and 2.1. The rules can't explain the second gap, and the first is within that search's resolution.

## The search with real video
"This build" has the two reverted rules.

Each row is one trial, in this order on one machine. The audiences were chosen from the quiet trials above, where 34.2 viewers got 84 to 91%. This host withheld CPU for the first seven, and all of wick's trials missed the floors.

| | seed | viewers | bitrate | in `lite` | stalls | refused | cold p99 | fetched / watched | CPU withheld |
|---|---|---|---|---|---|---|---|---|---|
| one ffmpeg a viewer | 3 | 13.4 | **68%** | | **0.39%** | 0 | **3,830 ms** | 1.72 | 4% |
| 3e978b05 | 2 | 30.0 | **43%** | **9%** | 0.04% | **1** | 576 ms | 1.46 | 8% |
| this build | 2 | 38.9 | **33%** | **29%** | 0.03% | 0 | 538 ms | 1.42 | 4% |
| 3e978b05 | 3 | 30.7 | **44%** | **20%** | 0 | 0 | 597 ms | 1.35 | 7% |
| this build | 3 | 39.5 | **40%** | **14%** | 0.09% | 0 | 841 ms | 1.24 | 3% |
| 3e978b05 | 4 | 29.6 | **41%** | **15%** | 0 | 0 | 536 ms | 1.36 | 7% |
| this build | 4 | 35.8 | **37%** | **16%** | **0.59%** | **2** | 657 ms | 1.32 | 4% |
| televisions, 3e978b05 | 1 | 29.8 | **59%** | **2%** | 0 | 0 | 728 ms | 1.25 | 0 |
| televisions, this build | 1 | 39.4 | **65%** | **2%** | 0 | 0 | 527 ms | 1.28 | 0 |
| one ffmpeg a viewer | 3 | 10.9 | 81% | | 0 | 0 | 1,620 ms | 1.85 | 0 |

With 1.2 to 1.3 times the viewers, this build got 4 to 11 points less, so its gain on that host is below those ratios. With 1.32 times the televisions it got 6 points more.

### Where the time goes
These are the two trials of seed 3, both past their limits. The limit of a cold start is [0.2 to 0.3 s](where-the-time-goes.md#the-table) by the price list. That of the cores is about 1.85 viewers each by calculation, or 44, with buffers of 12 s.

| | 3e978b05, 30.7 viewers | this build, 39.5 |
|---|---|---|
| the cores: user, kernel, waiting for the disk, withheld, idle | 75, 4, 0.3, 7 and 14% | 86, 4, 0.2, 3 and 6% |
| of 1,320 core-seconds: encoders, nodes | 1,040 and 38 | 1,167 and 38 |
| encoders' CPU for a segment; its floor | 2.48 s; 1.70 | 2.52 s; 1.63 |
| a cold start, typical / slowest, of 11 and 15 | 449 / 597 ms | 364 / 841 ms |
| its playlists, queue and encode | 6 / 14, 1 / 2, 414 / 577 | 6 / 54, 1 / 5, 344 / 811 |
| its copies and commit | 11 / 20, 3 / 6 | 9 / 20, 3 / 6 |
| later requests that waited over 3 s; the longest | 115; 5.0 s | 263; 6.9 s |

The three nodes share one machine, so there is no tail of machines. The slowest start of both was the same resume, and nearly all of it was the encode. The cores are busy, so each must be given less to do. Of this build's encoding, a fifth is never watched and a third is above the floor. In the quiet trials, cancelled jobs took 3 to 4% of the encoders' CPU, and jobs that needed a new decoder 6 to 11%, of which only the lead-in could be saved.

## Real trials beside the last release
They ran in this order on one machine, whose host withheld the CPU seconds of the last column. Each is one trial. This build had the first version of the advice, and whole ladders from the next table.

| | build | bitrate | in `lite` | cold p99 | cores busy | withheld |
|---|---|---|---|---|---|---|
| 34.2 viewers | 3e978b05 | 44% | 3% | 1,027 ms | 88% | 109 |
| | this | 59% | 0 | 562 ms | 89% | 62 |
| | this, with one slot and moves | 53% | 8% | 643 ms | 87% | 56 |
| 26.7 televisions | 3e978b05 | 69% | 0 | 575 ms | 78% | 66 |
| | this | 81% | 0 | 371 ms | 80% | 39 |
| | this, with one slot and moves | 90% | 0 | 416 ms | 76% | 0 |

Nobody was refused, late or stalled. The host grew quieter as they ran, which flatters the later rows. Televisions get no advice, so their gain is the slack's and the host's.

## What lost
The figures are simulated points of bitrate at about 1.78 viewers a slot, to ±1, unless they say otherwise. A point is worth about 1% of the viewers.

| idea | result |
|---|---|
| One slot for each job that is not urgent | 7% fewer viewers, since a start's second segment then stalls. With 2 or 4 s in hand, no change. |
| Runs move to a worker with a free slot | +1. With the last row, real trials gave +6, −6 and +9, the last on a quieter host. |
| Ten slots on eight cores | Real: 96% busy and +8 with moves, but a cold p99 of 776 ms for 542. |
| Whole ladders as far as steering could make the room | +1, or 2% of the viewers, which is within the noise |
| Short buffers lower the bound on bookings only to 0.9 | +4 with advice, but more requests wait. For the steered share alone, +2 and no more viewers, and the loss of a host stalled viewers for 0.08% in place of 0.05%. |
| The emptiest buffer first | −2, and 9% fewer televisions. Of 28 mixes of habits that stall, 23 still did. |
| Short deadlines for high rungs, and long ones for players that ignore waits | +2.5, with an oracle for who ignores them |
| A dry viewer goes ahead by the queue's backlog; a pressing request waits for as much longer | 25 and 26 of those 28 mixes still stalled. Most are overbooked by seeks, which no order mends. |
| Holding buffers at 12 s by waits alone | Not built. Only a wait holds a player back, and the wait is what makes it step down. |
| A switch keeps its decoder, and a cancelled job its process | Not built. By the table above, lead-ins and new processes are about 3% of the CPU, and a cancelled job's work is lost either way. |

**A hold by steering** would have the lower playlists of hls.js list a higher rung. It is the largest gain that is left: players that keep their rungs get 80% where the advised mix gets 66%. But wick can't see a choice by hand. `loadLevel` changes the rung with no flush, and a playlist that was loaded before is not loaded again, so a hold would override it. It was not built. An app whose player has no menu could say so, and be held.

Two ways round that were looked at. hls.js states its estimate in each poll, but a held player's estimate always points one rung lower, which is just what a choice by hand would look like. And a pathway that declared lower bandwidths would keep a choice by hand, but would be false for every player that reads all pathways. Serving hls.js first, with an oracle for which player is which, gave under a point: what it gained, Shaka lost.

## Two rules that were looked at again
`bookedLanes` is still a fitted 5, and 22 of the 200 mixes of habits still stalled with the reverted rules. `Overrun` still refuses the starts of a scattered crowd that was let in. Such a start can be refused, be late, or stall those who are watching, and each breaks a promise. A fourth way would be to serve it the lite rung, which only a steered player could be given.

## An import
The profile of a short title is in [its own entry](import-cpu.md), and a 1080p title still takes 16 to 17 core-seconds. Twenty minutes of 5.1 AC-3 took about 4 s on one thread, of which libavcodec had 2.2 and wick's own analysis 0.8. Plain ffmpeg took 3 s to decode it. So nothing cheap is left, and only decoding several stretches at once would shorten the wait.
