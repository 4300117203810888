# Serving a segment that is not saved

## The problem
A 200 meant that a segment was saved, which takes two disks and a commit. So a viewer who was watching was dropped whenever either was missing:

| fault | what the viewer got |
|---|---|
| Every disk is full. | 503 after 30 s |
| A bare majority has one slow node. | a stall at most nodes, and 503 at the slow one and from the shipped front |
| A bare majority is lost. | 503 after 6.5 s |

But a segment can be made again, and its name is a hash of all that makes its bytes. Nothing is lost if a viewer sees it before the ledger does.

## Where the bytes come from
| source | verdict |
|---|---|
| The coordinator goes on leasing, and workers hold the bytes in memory for origins to fetch. | Not built. It needs a second kind of job, memory on every worker, and a coordinator that the slow node can't hear. |
| The origin makes the segment itself. | Built. It needs no message, so it works on full disks and at the slow node. The code for lost segments already did this. |
| The origin reads the copies of a claim that waits for its commit. | Built too. A majority is bare just after half of the slots were lost, and that is no time to encode everything twice. |

A local encode ranks behind all leased work for viewers, so it takes only idle slots. On full disks or without a commit, nearly all are.

## Under the current epoch
This rule has since [given way to the read lease](doing-without-commits.md).

A node behind a partition must not go on serving on its own. It can't tell that from its own bad link, except in one case: if the last view had no node to spare, no election can succeed without this node, short of a dead one's return. So at first a node served unsaved bytes while it heard its coordinator, or while it was needed, and never for more than 6.5 s after a majority was last confirmed. Any other refuses after 2.5 s, as before. The read lease and takedowns are checked as for every reply.

A coordinator that is cut off after [a storm of elections](elections.md#a-storm-of-elections) is still heard for 5 s. Commit 83e0a51f closed that gap, by asking for a majority's confirmation within 1 s. It was reverted when `TestCommitsRecoverAfterEveryTimeout` failed: with every disk frozen, a start was neither served nor refused for 3.1 s, until 6.5 s after the freeze. An origin could not tell a majority that is out of reach from one that can't write.

So the answer to a heartbeat now has two times: when a majority last answered, and when it could last commit. Unsaved bytes need the first to be under 1 s old, or the majority to have been bare before it fell silent. A node of an older release ignores the new time, and under its coordinator the stricter rule holds.

That left a gap, which an independent test showed on real nodes. If the missing nodes returned just as a bare majority's coordinator was cut off, they elected another, and the old one served unsaved bytes for up to 6.5 s. It heard exactly what it would if its one follower had stalled.

| way to close it | verdict |
|---|---|
| Always ask for a majority's answer within 1 s. | Rejected. No viewer would get unsaved bytes while a node of a bare majority is paused. |
| The nodes of a bare majority refuse to vote for 6.5 s. | Rejected on paper. A majority that is up would have no coordinator for that long, and its viewers would get 503. |
| The origin dials the missing nodes, and goes on only while their machines refuse the connection. | Built. Such a machine is in reach, and its node is not running. |

If a missing node's machine is silent too, nothing tells a stall from a cut. Viewers then wait for the stalled node, on their buffers, as in the "old" row of the figures below. A firewall that rejects packets also refuses connections. But it does so for the majority's own nodes too, so more refusals than the majority can spare count as none.

## Who is watching
Once a segment is served unsaved, the ledger no longer shows that a request for the next one may be a watcher's. On full disks a ticket that is 2 s old now suffices. For viewers without one, the coordinator remembers which segments were played on to. A newcomer is still refused.

## The front
While no node was ready, HAProxy refused any request itself after 2.7 s, since a node would have begun its deadline afresh. It now tells the node how long the request has waited, and leaves the answer to it.

## Figures
Five real nodes, two killed and a third paused, one run: viewers got their segments after 2.09 and 2.12 s at the two other nodes, and after 2.37 s through the shipped front (`TestAViewerPlaysOnWhileABareMajorityStalls`).

`go test -tags manual ./test/faults -run WatchersOf` plays standard viewers with 8 s buffers on five nodes, with the stand-in encoder. The fault lasts 45 s. Old (0c8a41c3) and new ran side by side on four cores of a busy machine, twice.

| fault | | stalled | 503s to watchers | requests that waited over 3 s | unsaved segments |
|---|---|---|---|---|---|
| every disk is full | old | 651 of 1,487 s in both | 16, 16 | 29, 29 | |
| | new | 0 | 0 | 0 | 212, 212 |
| three of five are up, and one runs for 0.2 s in 4 | old | 0.07, 0.06 of 3,220 s | 0 | 96, 91 | |
| | new | 0 | 0 | 23, 23 | 65, 60 |

So the gain is on full disks. Against stalls of 4 s, buffers had already done most of the work. The long waits that remain are probably those at the stopped node itself.

## What this gives up
- On full disks nothing is made ahead, workers that are no members stand idle, and only viewers who ask one node at the same time share an encode. Each segment of real video is decoded from its keyframe. A busy cluster's viewers will stall then, though nobody is dropped before 30 s.
- Each such segment takes 2 s, so players that adapt go down a rung or two.
- A node that lacks the title's encoder can only use a claim.
