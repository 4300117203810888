# Fewer rules in the scheduler

## The problem
The queue, admission, the playheads, the coordinator and an origin's demand had 130 constants and six timers for refusals. Most came from one benchmark's failure each. Ten special cases guessed whether a request was a start, because a viewer who was taken for watching could wait 7 s. And admission saw a viewer's cost only once it reached unsaved segments, so saved openings defeated it.

Figures are from `test/evening`, which runs the real scheduler on a simulated clock, with seed 1. Nothing in them is real time.

| run | what it is |
|---|---|
| evening | 650 viewers come to 80 slots in 20 minutes, and offer 170% |
| long | 800 of them, who stay for 40 minutes |
| crawlers | 16 crawlers beside 70% load on 80 slots |
| flood, deep flood | 210 fixed players come to 24 slots in 20 s, with 2 or 30 segments of each title saved |
| half | 2,800 viewers on 400 slots, a burst, and the loss of 19 nodes of 40 with the coordinator |
| slow | that burst, with a coordinator that is 91% busy |

## One bound for every wait, or a name for each viewer
If every request is due 2 s after it came, viewers are served in turn, and a viewer who gets a segment in every 4 s never stalls. So nothing needs to know a buffer, and the playheads and the rescues went. A wrong guess at a start then costs a second or two.

A ticket from `master.m3u8` would end the guessing. It needs a redirect and uncached playlists for everybody, since no URL's content may change, and that is a round trip on every start. I did not build it. CMCD tells the scheduler all that a ticket could, so it gives the most that one would gain:

| | guessing | told |
|---|---|---|
| evening: cold p99, and the slowest | 357 and 647 ms | 357 and 390 ms |
| evening: bitrate | 66.4% | 67.0% |
| half: seeks late | 5 | none |

So names gain nothing at p99, and matter only once a fault has broken the bound. Three changes (10c8479) narrowed that gap to one late start or seek in every other run:

- A request is taken for a stream's only while requests wait under 2 s.
- A warm request frees an admitted viewer's reserved time, but does not use up its admission. Viewers who had moved were taking those.
- The origin remembers whom it admitted in the last second, which a new coordinator can't know.

What is left is a seek that follows a saved segment, in the seconds when thousands have moved. Only a name can tell those apart.

## Shortening
I first kept the old controller, with its integral, but let it set the limit directly. It wound up. Every cold title has its shortest ladder at a limit of 0.9, and below 0.3 there is little more to cut, so the integral ran on for minutes. On 400 slots that left 13% of them idle and gave 46% of the bitrate.

A limit that simply falls as the backlog grows gave 55% there, with every slot busy. At full size it gave 73.8%, where the old rules had 73.6% against ideal slots. It has no state, so a new coordinator inherits nothing, and the budget, its solver and each title's luck went.

The price is a backlog that stands. With the limit falling over 5 s, the fleet ran at a backlog of about 4 s in a steep rise, and 317 requests waited over 3 s. It now falls over 3 s.

## Refusing
Here the bound and the order of giving way pull apart. Players that adapt step down only when they wait about 2.5 s, and in long sessions that is the only way to make room. Fixed players in a flood stall at the same wait.

| full when | long: refused | flood: stalls | flood: waits over 3 s |
|---|---|---|---|
| the whole backlog is 6 s | 260 | 0.22% | 4.0% |
| requests wait 2.5 s | 204 | 0.36% | 5.4% |
| requests wait 1.5 s | 347 | 0.015% | 1.7% |
| that, and it has lasted | 100 to 201 | 1.0 to 1.1% | 12 to 14% |
| 1.7 to 4 s, by how much of the need is new (kept) | none | 0.013% | 0.8% |

I spent three tries on smoothing before I saw what a refusal is for. It makes room only as far as the load is that of newcomers. In a flood it all is, and in long sessions hardly any. That replaced the old rules for stepping down, for late segments and for strain.

It is not free. In long sessions 5 to 22% of requests wait over 3 s, on three seeds, though stalls stay under 0.06%. And in a lasting overload it refuses about 8% where a looser rule refused 2%, with 8% of requests over 3 s.

## Each rule removed in turn
`test/evening/ablate.py` at c1299b8 runs these.

| without | run | with it | without it |
|---|---|---|---|
| viewers in saved stretches counting | deep flood | no stalls | 6.4% |
| need to come in the backlog | long | 5% wait over 3 s | 11% |
| refusing early | flood | 0.013% stalls | 12% |
| refusing late | long | none refused | 193 |
| the allowance | crawlers | 77% of the bitrate | 48% |
| earned starts | crawlers | cold p99 507 ms | 1,050 ms |
| the allowance's reserve against those who moved | half | no admitted start late | 3 |
| an origin's memory of what it served | half | 0.20% stalls, 5 late | 0.40%, 13 |
| streams telling who continues | evening | 66.4% of the bitrate | 65.4% |
| leeway for a small cluster's noise | crawlers | 70% whole ladders | 56% |
| lag in the forecast | slow | none late | 65 |
| short rounds | slow | none late | 136 |

Five showed no gain, and stay for what this model lacks.

| rule | what it is for |
|---|---|
| the line at `master.m3u8` | The model's forecasts are exact. `TestBurstIsInTimeWhenTheForecastIsWrong` makes them wrong, and [real machines did](starts-in-overload.md#a-burst-forecast-or-wait-and-see). |
| ranks of haste | A lost segment among many cold starts gets 8 slots a part with it, and 2 without. |
| 2 s of slack | It is how a player's own deadline counts, and keeps most commits from being hurried. |
| lost segments counting as unsaved | an archive's outage, which only a unit test covers |
| eight candidates, not two | workers that differ in speed or in their encoders |

Crawlers still cost something. Sixteen of them add a tenth to 400 slots at 80% load, and 7% of viewers then get a short ladder. It was 44% while width cost them only twice their price. A smaller allowance cured that too, but made 16 seeks late when nodes were lost.

## Who counts
At first any fetch of a saved segment counted as a viewer for 6 s. A test that read 120 saved openings on an idle cluster then shortened three ladders. It had passed only while no viewer came in that second. A fetch that was not admitted now counts once it plays on, which a player does at once. My first try had the coordinator look for a second report. The model passed, but the inbox merges reports, so a running cluster admitted 47 of a flood of 48. The origin now says when it is sure. Counting a request that was only *taken* for a start was a mistake of the same kind: each of a download's 128 connections became a viewer, and 25 to 40 others were turned away.

## What came of it
Those five parts and the new inbox have 58 constants. With prewarm's model of the audience, the gate, the worker and the messages, which were left alone, the count went from 199 to 127, against a goal of half. The lines are as many as before: the inbox took what the rules gave up.

## One cost model
The queue forked on whether a price was exact. An encoder now says how sure its price is, from 0 to 1. That sets how far a title's factor is learnt, and how much time a start is left for a surprise. The stand-in says 1 and takes the same path.

## Blame
Three failures where another worker succeeded took a worker out of service for every title, and one mismatch did. A file that only one node could read therefore benched the other two. A worker is now kept from that title at once. It leaves service only if its encoder crashes or hangs on three titles, or makes wrong bytes for two. The price is that a wrong encoder is found out one title later.
