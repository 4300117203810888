# Who is watching, when nothing can be saved

## The problem
A viewer who is watching may get bytes that have no copies. A start or a seek may not, and is owed a refusal within 3 s. [The first rule](doing-without-commits.md#who-is-watching) put every request on one side or the other, and erred both ways:

- A resume just after a saved segment got such bytes on full disks, with a ticket that was milliseconds old. So did a seek that said `su`, if its node had served it the segment before in the last 8 to 24 s.
- A viewer who had resumed just before an outage and lost its node got 503. A log of each refusal's evidence showed that this caused the last 503 in the trial of a bare majority: the ticket was 251 ms older than the outage, and the segment before was saved.

## What no system can tell
Each pair of pasts gives every node that is still up the same requests and the same ledger, and needs different answers. A cache, or a node that has since died, may have served any saved segment unseen. A ticket can't carry that news, since it is in a playlist that the player has already loaded.

| the request | one past | the other |
|---|---|---|
| No CMCD, for segment n, and n−1 is saved. | The viewer got n−1 from a cache, and plays on. | It has just resumed at n, or sought there. |
| No CMCD, for any n but the first, with a ticket from before the outage. | The viewer came to n−1 a moment before the outage. The node that served it died, and the record reached no survivor's ledger. | It has just resumed at n, or sought there. |
| `su` and no buffer, for n, just after this node sent it n−1. | n−1 is still on its way, and the player fetches ahead. Shaka does by default, and says `su` until it plays. | It has sought to n. |

The ticket's age changes only the odds, since a player may load its playlists and wait for any time. So in each row, an answer must break one promise in one past: bytes break the rule for starts, a refusal breaks P5, and a wait breaks P3 or stalls a viewer.

## The rule
What the player says holds, and then what this node has served it, or what was saved for it. Otherwise a ticket that is under 4 s old, at the request or as the outage began, is no watcher's. A request that is no watcher's, but may continue playback, waits.

| the doubtful request | answer | why this one |
|---|---|---|
| a new ticket, just after a saved segment | It waits. | Nearly all starts are here, and only the last 4 s of the viewers. Most outages are elections, which end sooner than a buffer. |
| an old ticket or none, just after a saved segment | It gets the bytes. | Behind a balancer, that is every request of every player without CMCD. If it waited, the rule for watchers would serve almost nobody. |
| a ticket of 30 s or more, anywhere | It gets the bytes. | Its viewer has almost surely had a segment. |
| a younger one that nothing saved leads to | It is refused. | That is every resume. If it waited, an outage would refuse none in time. |
| `su`, under 4 s after the segment before | It waits. | A player that then stalls says so with `bs`, and gets the bytes. |

The earlier rule's margin of 1 s, its exception for openings and its refusal of doubtful newcomers are gone.

Three cases needed more evidence, since waiting alone would have stranded a viewer:

- **New viewers stalled.** With waiting alone, that trial had no 503, but 0.37% of stalls in place of 0.001%: its audience is young, and its election takes 9 s. Such a viewer leaves a trace, though. The segment before was saved after its ticket was issued, and every node sees when a record comes. A resume looks like that only if another viewer passed there in the same few seconds.
- **Full disks can last for hours.** But a coordinator is there, and has heard of the ticket's last request at any node. It now says so.
- **A stalled player says `bs` once,** and only `su` when it tries again. So a node remembers that a ticket has asked for that segment while playing.

Asking every other node whether it had served a ticket was weighed and not built. The node that would know is usually the one that died.

## What each step gained
This is [the trial of a bare majority](doing-without-commits.md#the-options), emulated. Its seed 1 is the hard one, with an election of over 8 s.

| build | runs of seed 1 | 503s to watchers | stalls |
|---|---|---|---|
| before | three, on a busy machine | 1, 1, 2 | 0.001% |
| A doubtful request waits. | one, on the same | 0 | 0.37% |
| A fresh save shows a watcher. | one, on the same | 0 | 0.06% |
| | three, on a quiet machine | 0, 0, 0 | 0.04, 0.05 and **0.14%** |

Seeds 2 to 5 had no 503 and no stall in three runs each. So 14 of 15 runs met the goal of 0.1%. The stalls that remain are probably new viewers who wait in doubt, which is the price of giving no start such bytes.

## The checkers
They had to guess whether a commit was late, from other replies at the same node. A slow encode passed for a late commit, and a reply just after a stall could have been blamed wrongly. The reply now states its cause and the commit's delay, so a host that stalls needs no excuse:

- A late commit must be at least 1 s late, and a start's at most 10 s. Any other cause needs a stated fault and a wait of 2 s.
- The witness's resumes say `su`, so it excuses no start that got bytes without copies.
- A test's `Whole` waits until an unsaved reply's URL gives the same bytes saved, so a cold start proves a save again.

`wick check` gained one excuse, for the wait above. It covers a start without CMCD, in a stated outage, within 20 segments after one that is known to be saved.

## A wait for a slot
After the loss of half of a warmed cluster with no archive, requests waited 30 s for a slot and then got 503. That gained nobody a slot, and the retry joined the queue again. A viewer who is playing is now held for up to two minutes, while slots are short and the coordinator still reports its job. The limit only bounds connections that nobody reads.

The first version ended the hold as soon as the job was no longer queued. At full size, that refused 16 requests in the moment between their encode's end and the arrival of its bytes. They now have 5 s for that. With that, 39 nodes that lost 19 gave no watcher a 503 in 75 s, where earlier runs gave 535 to 822. The wait is no shorter: viewers gave up 1,049 requests after 40 s, and stalled for 16% of their time.
