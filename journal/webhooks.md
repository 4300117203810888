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
dozen times, and not once for each title. Rounds of 16 requests are 50 ms apart, so by calculation 100,000 titles take over five minutes.
A takedown goes ahead of them.

`title.warm` is only for titles that an operator has asked to warm. Finding every title that viewers happen to complete would mean
reading records on each save, at the coordinator, which is the cluster's bottleneck.
