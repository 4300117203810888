# A floor of quality, and a low priority

## The problem
A DASH player that began in a busy minute got the shortest ladder, and kept it after the load had gone. A paying subscriber may prefer a refusal to that. And nothing ranked a subscriber above a free viewer.

All figures are simulated, by `test/evening`, with two seeds that its tests don't use. "Real" is 96 slots at the prices of real video, with viewers who share nothing. Bitrate is the share of what admitted viewers wanted.

## Low priority
Admission already has one measure of how full the cluster is. So a viewer of low priority is judged as if a margin more were booked, and no rule is written twice. Half of the viewers have low priority here:

| margin, of the bound | 200 viewers: bitrate of normal, of low | refused of low | 400 viewers: refused of normal, of low |
|---|---|---|---|
| 0 | 0.37 to 0.54, the same | 0 | 1 to 6%, the same |
| 0.1 | 0.38 to 0.62, 0.34 to 0.49 | 0 | 0, 44 to 69% |
| **0.2** | 0.53 to 0.71, 0.28 to 0.30 | 0 to 1% | 0, 63 to 92% |
| 0.3 | 0.83 to 0.86, 0.19 to 0.24 | 10 to 55% | 0, 96 to 100% |

At 0.1 the subscribers hardly gain. At 0.3 viewers are refused on an evening that could carry them all. The slots stayed over 97% busy in every run, with stalls of at most 0.01%.

The price is viewers. With 400 offered, a slot carries 2.6 in place of 3.6 to 3.8, since those who stay get twice the bitrate. With the stand-in's prices the gain is small, 0.30 to 0.34 against 0.24, because even the normal viewers alone fill most of the slots.

The margin did nothing for a burst, where the time to make first segments is what is short. Of 450 viewers at once, 36% of the normal and 41% of the low were refused. With low priority last in the line, those are 0 and 77%. These two runs are `TestLowPriorityGoesLastInABurst`'s.

A refusal of a low priority does not count as overflow, which would lower the bound for everybody. And the margin fades when either rank stops coming, so an audience that is all low loses nothing.

## The floor
The lower rungs stay in the manifest, since a viewer's own line may need them. So an adaptive player still steps down by itself when segments wait: viewers with a floor of 720p got 0.33 to 0.35 of their bitrate with 260 offered, against 0.20 to 0.26 for the others. Taking those rungs out was not tried. It would turn each slow line into a stall.

The question was when steering may go below the floor. 30% of 400 viewers have one:

| floors give way when the bookings pass | time under a cap below the floor | refused, of all | stalls after half of the nodes are lost |
|---|---|---|---|
| their bound | 74 to 79% | 3 to 23% | not run |
| **their bound, by a tenth of the slots** | 1% | 26 to 37% | 0.02% |
| never | 0 | 27 to 32% | 9.3% |

My first guess was the bound itself. But a cluster that stays full sits there, so the floor meant almost nothing. The last column is the evening of `TestAFloorGivesWayBeforeAStall`, in which everybody has a floor.

A floor's cost falls on others too, as refusals. Give them a low priority if it should fall on them first.
