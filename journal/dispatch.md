# How the coordinator, workers and origins talk

## The problem
Leases, results and demand cross a network that loses, delays and repeats messages, and the
coordinator can change between any two of them. A takeover has to keep every running encode and be
over well inside a start's 3 s.

## Options
| | how | why not |
|---|---|---|
| leases in the Raft log | a successor reads them | two more commits on 101 nodes for each segment, one of them before the encode can begin; a commit measured 10 ms at p50 and 35 ms at p99 |
| a session with sequence numbers | resynchronize after a gap | the resynchronization is a second protocol that runs only in failures |
| **restate everything** | workers list all their leases every 200 ms, origins all their waits every 250 ms | chosen |

Only the last was built. A lost grant, a restarted worker and a new coordinator are then one case: a
report that disagrees with the queue. The queue and gate have no I/O, so the simulation runs the real
code ([simulation.md](simulation.md)).

On 200 nodes over 8 machines at 80% load, pausing the coordinator for 30 s with about 1,450 leases out
gave a slowest start of 0.95 s and 0.999 encodes a saved segment.

## Two nodes for one start
A 1080p start takes 0.36 s on one node of 10 slots and 0.30 s on two. The second node is
fire-and-forget: it delivers its part to the first, which makes that part itself if it is 80 ms late.
So the coordinator never tracks the helper's fate, and a takeover need not adopt it.

## Telling a seek from the next segment
Only starts get many slots, and requests name no viewer, so a mistake is a slow start. We made three.

| rule | what went wrong | how we saw it |
|---|---|---|
| continues if the segment before was asked for in any rendition | a resume landed on another rendition's next segment and ran on one slot | 1 start in 1,221 took 1,042 ms, with `encode 1000` in its Server-Timing |
| …in the same rendition | under overload a seek landed just past a waiting request and queued behind the backlog | 3.9 s at 130% load |
| …unless that request is still open, as the origin sees it | a viewer who seeks cancels the request, so the origin had forgotten it | 2.7 s and 3.3 s on saturated clusters |
| …unless that segment's job still exists, as the coordinator sees it | in use | |

A switch of rendition now counts as a start, which costs about 0.25% of slot time (by the price list,
at 0.2 switches a session). A player that fetches two segments at once is taken for a seek only once.
A seek to exactly the next unfetched segment of a settled stream is still taken for a continuation;
lookahead has usually made it by then.

We did not start encoding on the media playlist request. It does not say where the viewer will begin,
a third resume elsewhere, and with prewarm on the opening is the one place that is warm.

## The width of starts in a flood
The first rule gave every start one slot a part once more than half as many starts as nodes were
running. It sustained itself, because narrow starts last longer: on 5 nodes of 32 slots, a third
busy, the median start was 605 ms instead of 300. Starts now divide half the live slots between them
(all, on a small cluster), so width falls smoothly and recovers.

## The door
A backlog alone can't decide it. Viewers filling their buffers keep two jobs queued each, which
looks like overload at a quarter of capacity. Claims alone (each cold stream's price over 4 s) can't
either, since 56 viewers of a small cluster vary by 13% by chance. The door needs both.

With the threshold at 97% and 130% offered on 200 nodes, admitted cold p99 was 396 ms and stalls
0.005%, but no buffer ever filled (1.5% of later segments were ready), which leaves nothing in hand for a
lost machine. It is now 94%, plus 30% over the square root of the slots. Claims understate offered
load: 80% offered is 69% claimed, because viewers fetch 30 s that they never watch.

On 24 slots with 60 s sessions that was not enough, since claims leave out what starts and abandoned buffers
cost. The door now also closes for 4 s, from 75% claimed, when a waited-for job is leased too late for its viewer.
Emulated, at 130%, seeds 1 to 3, side by side:

| | stalls | turned away | turned away at 80% |
|---|---|---|---|
| claims alone | 0.10, 0.53, 0.22% | 1, 0, 5 | none |
| and late jobs | 0.03, 0.02, 0.05% | 7, 9, 17 | none |

At full burn, the first rule alone had let viewers stall for 4.8% of their time, on cores 1.25 times slower than the
reference. With both it was 0.14% on reference cores; the slower ones were not tried again.

A lower threshold would have been simpler, but by our estimate chance alone would then close the door at 80%.

## Blame
A worker whose encoder crashes always has room, so at first it was given all of a job's attempts within
250 ms. Counting failures against a worker is wrong too, since a bad source fails everywhere. A
failure now counts only once another worker has made that segment.
