# Viewers who do without commits

## The problem
When 99 of 200 nodes died, 98,490 requests of viewers who were watching got 503. A bare majority commits at the pace of its slowest node, and an election needs every one of them. Meanwhile an origin [gave unsaved bytes](unsaved-bytes.md) only while it could prove that no other coordinator had been elected, and for 6.5 s at most. A start always waited for its commit.

That proof protected nothing that a viewer can see. The plan fixes a segment's bytes, and the read lease enforces takedowns. The record adds only that a cache may keep the reply, and that a faulty encoder can't give one URL two bodies.

## The options
These are from prototypes on release 0.5. Fifteen real nodes ran emulated encodes for 150 viewers, and three cold starts a second. Two followers stopped for up to 7 s at a time, and then seven nodes were killed. Each figure is one run of 45 s.

| option | 503s to watchers | cold starts served, of 126 | verdict |
|---|---|---|---|
| none | 422 to 1,497 | 0 to 53 | |
| The read lease alone decides for watchers. | 0, 0, 0 | 15, 34, 65 | Built, with a limit of 30 s. |
| Starts get a late commit's copies. | 355, 303, 241 | 70, 77, 83 | Built, with a limit of 10 s. It needs a leader that stays in office. |
| Both, and such a leader | 0 in five runs, and 233 | 32 to 126 | |
| A node with no coordinator also makes first segments. | 0, 0, 0 | 126, 126, 126 | Rejected. It serves cold starts with no majority at all, and bypasses admission. |
| The leader takes the votes of dead members. | 735, 298, 0 | 47, 98, 118 | Rejected. Old disks then lost committed entries in 9 of 10 simulated seeds. |

## What each step gained
This is the same trial on the real code, with three cores of a busy machine, and one run a row. The last two rows also have a leader that stays, and elections that outwait slow voters.

| build | seed | 503s to watchers | stalls | cold starts served, of 126 |
|---|---|---|---|---|
| before | 1 | 1,178 | 9.7% | 15 |
| Watchers go by the read lease. | 1 | 24 | 2.1% | 14 |
| Starts get a late commit's copies too. | 1, 2, 3 | 25, 0, 0 | 0.01% at most | 79, 124, 122 |
| A lease's renewal waits for up to 10 s. | 1, 4 | 2, 0 | 0 | 101, 120 |

Seed 1's first election takes over 8 s, and no cold start is served before it. Its last two 503s were not traced, and are probably [new viewers who lost their node](#who-is-watching).

The last row was a surprise. A renewal needs a majority's answer, and gave up after 2 s. With two voters that kept pausing, leases ran out under a coordinator in office, and the sound nodes refused 19 requests as `catching_up`.

## What was built
`serve/demand/majority.go` has three times, all from the answers to heartbeats: when a majority last answered, when it last committed, and when the coordinator last ran and expected it back. Watchers go by the first. Readiness, admission and starts go by the third, for 10 s past the second. Repair and commands still go by the second.

The dialling of absent nodes, the count of voters, the excuses for a node's own pauses and the origins' polling for claims are gone.

- **A commit is late after 1 s,** where the prototype took 250 ms. With that, a crowded machine served unsaved replies with no fault at all, and no CDN can keep them. The price is up to a second for the first starts of each stall.
- **The coordinator must vouch for its majority after commits are already late.** One that has just lost it needs a moment to notice.
- **After 2 s of an outage, a request no longer waits 2 s of its own.** Players took that wait for a slow line.
- **A lost segment's new copies are served as soon as the queue tells of them.** They have the recorded hash, so they need no mark.

## Who is watching
This was the hard part. A ticket is in the playlist's URLs, so it can't say whether its viewer has had a segment. A watcher whose node has died looks like a start that an outage refused and that retries elsewhere. Release 0.5 took any ticket over 2 s old for a watcher's, and gave a start unsaved bytes in two of five such runs.

| rule | what happened |
|---|---|
| The ticket is 4 s older than the outage. Any other request just after a saved segment waits. ("Serve viewers who are watching for 30 s without a majority") | Stopped nodes held some resumes' playlists for longer than that. 3 or 4 starts got unsaved bytes in each of three runs, on a core that was saturated. |
| It is 30 s older, unless the segment before is saved. A younger one waits. | No start got any. But new viewers who had lost their node waited out an election of 8.5 s: 0.34% of stalls, and two 503s. A seek would also have waited past its 3 s. |
| Any request just after a saved segment is a watcher's, except at the node that admitted it. | Behind the shipped front, the playlist and the segment go to different nodes. One resume of a fault test lands just there, and got unsaved bytes in all five faults. |
| The weaker the ledger's evidence, the older the ticket must be. Nobody waits in doubt. | Built (`serve/demand/watching.go`). |

The evidence is the distance to the nearest saved segment behind the request, since a viewer can have played only a few unsaved ones. Letting a doubtful request wait seemed the safe choice, and was the worst: it stalls the watcher and breaks the start's 3 s.

The margin just after a saved segment was first zero, and that same resume then got through once, 80 ms before the outage. It is now 1 s. Both errors remained possible, and [a later rule](who-is-watching.md) replaced this one.

## Under drawn faults
`test/chaos` passed seeds 100 to 124 of `TestFaults`, `TestZoneFaults` and `TestStorms` with both rules on, and with leaders that stay. Those check takedowns and fencing.

The checkers first blamed any unsaved reply outside a stated fault. Then a host that paused for 0.9 s failed an unrelated test, with replies that the rule allows. They now blame one only if its node has just had another segment saved, which shows that commits were prompt. That says little where requests are few.
