# A coordinator that can't be overrun

## The problem
At the fleet's peak, 5efda83's queue was 55% busy, and [a burst with the loss of half the nodes](starts-in-overload.md#the-coordinator-falls-behind) stopped cold playback for two minutes. A profile in a rig put nearly half of its time in asking the store whether a segment was saved. Four loops then kept it down:

- Lag looked like loss, so grants and claims were repeated.
- Origins restated their waits.
- Heartbeats queued behind the work, so lag looked like an outage. Viewers were refused, moved, and looked like starts.
- Scans grew with the backlog.

In that rig, cutting any three left a quarter of the saves, and cutting all four left them whole.

## The options
| design | for | against |
|---|---|---|
| Back off when behind, as 5efda83 did | small | It only put the collapse off. |
| Split the queue by title | It divides the load. | Each part can collapse as the whole did. |
| Lease runs of segments | fewer messages | A new protocol, and 5efda83's workers must run beside ours. |
| **Hold state, not events** (a510763) | Repeating a thing adds no work, so there is nothing to feed on. | about 450 lines |

The inbox keeps one report a worker, one result a lease, and one ask for each origin and segment. The goroutine of each connection reads the ledger and the title's prices, and answers heartbeats. The queue checks those facts only against what it has itself saved since. It compares eight workers that a bitmap says have room, keeps running totals in place of scans, and leaves encoding to another goroutine. The messages are still 5efda83's, with one more field.

The ledger also answers "not saved" from the coverage that it already kept for Apply. That serves every origin too.

## How it was tried
`test/evening` had its own ideal queue, which could judge admission and nothing else. It now runs the real inbox, queue, gates and origins on a simulated clock, and can charge the coordinator a time for each thing that it hears or says. A fifth of the fleet takes 20 s, and the whole evening 7 minutes. These are for a fifth of the fleet at its peak, with 1,371 cold starts at once.

| the coordinator is | rule | admitted starts late | 503s to those watching | saves a second |
|---|---|---|---|---|
| 91% busy | all arrivals in one round | 42 | none | about 500 |
| | 32 in a round (kept) | none | none | about 500 |
| | the same, but its lag is not in the forecast | 65 | none | |
| three times as slow | all arrivals in one round | 3 | 1,471 | 190 to 200 |
| | 32 in a round (kept) | none | none | 190 to 200 |
| | and 32 workers given orders in a round | none | none | 154 |

## What I got wrong
- **I bounded the asks in a round, and not the arrivals,** since each is cheap. A burst of them made one round of 1.2 s. No view was published meanwhile, so origins took the coordinator for gone. They let in ten titles each at the whole ladder, and refused those who were watching.
- **I blamed those late starts on a forecast that left out the queue's own delay,** and fed back the measured delay of each start. It gave 42 where there had been 43, and went again.
- **Bounding the orders of a round** cured two starts that were refused, in time, just as the slowing began. It cost a fifth of the saves, because fewer orders share a message, so it is not kept.

## On the fleet
These are 200 emulated nodes on fourteen machines. [The figures of 0.3](third-release-figures.md) have the whole evening. A first run squeezed the rise into 9 minutes, which is harder. Its leader took 1.08 cores at about 17,000 viewers:

| | cores |
|---|---|
| reading links, of which decoding 0.07 and the inbox 0.04 | 0.27 |
| writing links | 0.15 |
| the queue's goroutine | 0.14 |
| encoding | 0.06 |
| the collector | 0.10 |
| Go's scheduler | 0.17 |

The queue's time is mostly misses of the cache, in maps and the heap, since it wakes thousands of times a second on cores that 15 nodes share. By the clock it was 14% busy on average, about 30% at the peak, and 46% in its worst 10 s. So one queue will not carry 1,000 nodes at 25%. That size was not run.

That run also showed that the loop was not the only thing that a step could hold up. [An import of 40,000 titles](imports.md) was one entry of the log, and cost an election and 338 refusals.

In the whole evening the import went in steps, and cost nothing. The queue stayed under 50% busy through every fault, and never collapsed. What broke was the loss of half the nodes, in two ways. The slots that were left could not carry those who were watching, and nothing but a long wait tells a player to step down. And after 40 s the new coordinator lagged by 0.7 s and was replaced, while origins refused 10,090 requests. With 101 of 200 nodes every commit needs every survivor, so one slow node may be enough, but I gave the machines back before reading their logs.

Three things look worth trying before the queue is split. A restated ask of a viewer who is watching needs no answer, and gets one. Each such ask also renews its stream, in a map of its own. And results could wait for the tick when no start is among them.
