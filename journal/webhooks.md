# Webhooks send states, and keep no queue

## The problem
A CDN's purge hangs on the event that a title was taken down, so that event must arrive, whatever happens to the receiver or the
coordinator. Yet a receiver that never answers must fill no disk.

## The options
| option | loses nothing that matters | bounded | cost |
|---|---|---|---|
| A queue in the ledger, written as entries are applied. | only while unbounded | only by dropping events | A new rule in every replica. Dates that pass write no entry, so they need a second mechanism. |
| A cursor: the last index of the log that was told. | no: faults and dates have no index | yes | One event that the receiver refuses holds up all later ones. |
| Compare each title with what was last told. | yes | about 25 bytes a title | A state that has passed is never told. |

We built the last. A title that was withdrawn and released while the receiver was down needs no purge. One that was released and
withdrawn again does, so a state includes the index of its decision.

What was told lies in 256 settings for each webhook, and events go out in the order of those. So a large import rewrites each a few
times, and not once for each title. A takedown goes ahead of them.

`title.warm` is only for titles that an operator has asked to warm. Finding every title that viewers happen to complete would mean
reading records on each save, at the coordinator, which is the cluster's bottleneck.

## With 200,000 titles
The first version sent rounds of 16 events, 50 ms apart, and had never met a large catalogue. We ran three nodes on four cores, with
200,000 titles that each have an end date and a receiver on loopback. Each figure is from one window of 15 s.

| | events a second | cores, all nodes | commits a second |
|---|---|---|---|
| no webhook | | 0.10 to 0.34 | 0 |
| before | 84 | 0.89 | 5.4 |
| dates are read only when one is due; still 16 a round, now 250 ms apart | 63 | 0.13 | 3.9 |
| and 512 a round | 1,998 | 0.23 | 4.2 |
| receiver answers 500: before | 81 attempts | 0.87 | 5.3 |
| receiver answers 500: now | 16 attempts | 0.08 | 0.7 |

Our guess was that the cost lay in each commit, on which every node rechecks its connections. On three nodes it did not: five
rechecks a second are nothing. Each round compared every dated title with the clock, which took over 100 ms. The recheck grows with
the fleet, so these settings no longer count as a change of settings. That is in the third row too, and was not measured by itself.

A large round must not hold up a takedown. So it begins no request after 1 s, or after 16 failures. The whole catalogue was
delivered in about two minutes, with 200,024 events for 200,024 titles.

## Staged titles
Driving the API with `curl` showed that a new title which was only staged got `title.ready`, though viewers got 404. It now gets
`title.withdrawn` with the reason `staged`.
