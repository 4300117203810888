# When more than every slot may be booked

## The problem
Admission booked up to 120% of the slots while buffers were ample. That counts on two things: viewers leave within minutes, and buffers that shrink lower the bound in time. Three bugs had one cause, which is that neither always holds.

- Viewers who play openings from a CDN load no slot for a minute. No buffer shrinks until all are in.
- In a lasting overload each viewer who leaves is replaced. The bound then settles where buffers are short, so a wrong price or a lost host is a stall.
- Half of such a cluster's requests wait for over 3 s.

## Options
Cells are stalls / viewers refused, in %, from `test/evening`. Players keep their rungs and ignore steering. These are the scenarios on which the constants were tuned.

| rule | a CDN holds the openings, and nobody leaves (2 seeds) | one host of three is lost (6) | real video floods 24 slots (3) | its requests over 3 s |
|---|---|---|---|---|
| as before, but [buffers are known behind a CDN](bugs/viewers/openings-in-a-cdn-stalled-viewers-with-tickets.md) | 6.9 / 60 | 1.14 / 41 | 0.062 / 38 | 46% |
| at most 100% until requests queue | 0.73 / 61 | 1.14 / 40 | 0.077 / 37 | 48% |
| 95% until then, and 90% after a refusal | 0.016 / 69 | 0.18 / 43 | 0.001 / 44 | 25% |
| 90% until then, and 80% after a refusal | 0 / 71 | 0.057 / 47 | 0.003 / 50 | 9% |
| 90% after a refusal, or while half of the bookings are for later | 0.010 / 67 | 0.21 / 43 | under 0.02 | 28% |
| **the same, once refusals have gone on for 6 s** | under 0.1 | 0.32 | under 0.02 | 28% |

One refusal was too little. On real processes, a burst of 120 starts then left short ladders behind it, with room to spare. See `TestOnlyRefusalsThatGoOnEndOverbooking`.

I first thought that overbooking should wait until requests queue. But ladders shorten by shares of the bound, so the queue never formed: a standard evening left a fifth of its slots idle while viewers lost quality.

With 80%, a full cluster of 96 slots carried 18 to 24% fewer viewers of real video. With 90% it is 10 to 14%, and its slots are still 98% busy, since buffers fill. That is the price of this rule. A cluster that refuses nobody, and whose viewers mostly need encodes already, pays nothing.

A bound of 115% or 105% of what would survive the largest host, after a refusal, gave 0.20% for its loss. That is no better, so it was not kept.

## What is still open
| bug | what was tried |
|---|---|
| Real video floods three nodes of one slot: 2.6% of stalls, and 24 first segments late or refused in 30 runs. | Few are let in, but a dear rung takes over half of a node, and can't share it. A bound of 50% gave 0.16% and 12, for 40% fewer viewers. Tripling the forecast of a start shortened every ladder, and gave 0.085% and 16. But an idle cluster would then offer a lone viewer only its lowest rungs. |
| A CDN hides viewers who drop their tickets: 37% of stalls. | A bound of 80% gave 36%. They send one request for `master.m3u8`, as a crawler or a monitor does. To book a minute for each would let those keep every viewer out, so that was not built. |
| The coordinator suddenly has a third of the CPU that it needs: 12% of stalls. | It already refuses 98 to 100% of newcomers, so those who stall were let in before. Calling the cluster full at a lasting lag of 0.1 s changed nothing. A coordinator that is as slow from the beginning lets in about 1,050 viewers, who stall for 0.013%. That rule cut them to 700. |
| A crawler of unsaved segments costs 3.6% of a small, busy cluster's viewers their whole ladder. | Nothing of its own. These rules leave the figure as it was. |
| Coordinators that are short of CPU fall in turn. | No fix. `bench/leader` shows it with 14,000 viewers, if its three voters share one core with two busy loops. Two runs had three elections and one, and 20,302 and 6,354 replies of 503 to those watching. The one that was logged was an ousting, after a wait of 205 ms. Its first viewers bypass admission, and its load paused for up to 3 s, so this overstates plain use. In `TestLeadersThatAreSwampedAgainAndAgainDoNotFallInTurn`, 95 s bring 15 or 16 leaders. From reading, a term of over 4 s resets the count by which a storm is known. |
| Probes add to a slow network. | No fix. If each connection takes 0.6 s, eight nodes open 49 where they need 7. |
