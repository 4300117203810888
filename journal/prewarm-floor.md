# A floor under the catalogue

## Problem
With the stand-in, 360p costs a quarter of 1080p, so a short ladder makes room for everybody. With real sources, decoding is most of the work, and 360p costs 60% of 1080p. A short ladder then frees little, and viewers are refused unless the rung is already saved.

Prewarm made all of a source's rungs together, to share the decode. That gives the most popular titles full quality, and leaves the rest with nothing.

## Options
Prewarm ranks a segment by the share of viewers who will want it. The change is one number: where a title's lowest rung costs over half of its average rung, that rung's share is fixed at a *weight*. At 1 it counts as wanted by every viewer, which is true when the other choice is a refusal.

These are single runs of `test/evening` with 80 slots and 1,600 titles of 90 minutes, before admission booked by tickets. Prices were 2.4, 2.6, 3.0 and 4.0 s, with a lead-in of 1 s and a scatter of 0.2. The real planner first spent some idle hours, in which each further rung of a segment cost 1.8 s less. That set-up was a temporary patch. Cells are the viewers refused, and the share of the wanted bitrate.

| viewers | idle hours | all rungs together | weight 1 | weight 2 | weight 4 |
|---|---|---|---|---|---|
| 650 | 0 | 58%, 12% | | | |
| 650 | 3 | 13.5%, 73% | 6.8%, 64% | | 1.9%, 56% |
| 650 | 6 | 4.3%, 86% | 0.4%, 76% | 0.2%, 72% | |
| 1,000 | 6 | 12.7%, 78% | 6.3%, 70% | 3.1%, 67% | |
| 200 | 12 | 0, 99% | 0, 99% | | 0, 99% |
| 650 | 12 | 0, 98% | 0, 89% | | 0, 79% |
| 1,000 | 12 | 2.9%, 90% | 0.2%, 81% | 0.2%, 78% | |
| 1,400 | 12 | 6.7%, 87% | 1.5%, 78% | 0.2%, 75% | |

## Decision
The weight is 1. It cuts refusals by half to 93%, and costs 8 to 10 points of bitrate wherever slots are short. wick's rule is that quality gives way before viewers do, so that is the right way round. Larger weights buy less for each point.

The worse runs are those with nobody to save. At 650 viewers after twelve hours, nobody was refused either way, and the floor still cost 9 points. At 200 viewers, cold starts rose from 148 to 199. The planner can't tell those cases apart, since an idle cluster does not know its audience. A weight that follows the last peak's refusals was not tried.

Warming a whole title now decodes it twice, which adds about 25% at these prices. `wick warm` still makes all rungs together, and so do the openings. The floor is the lowest ordinary rung, and not `lite`, which no viewer gets while there is room.

## 25,000 viewers at measured prices
The goals were at most 0.1% refused from empty on 220 nodes of 10 slots, and none refused with 75% of the bitrate on 200 nodes after twelve idle hours. The prices are what `wick estimate` measured for 1080p masters on a busy machine. These are single runs of the model at a twentieth of the size, with fewer viewers to make up for the shorter tail of titles. No real processes have run them.

```sh
go run ./bench/benchmarks real-prices --scale 0.05 --viewers 915 --seed 1 \
  --prices 360p=2.13,480p=2.15,720p=2.6,1080p=3.5,lite=1.23,audio=0.03,lead-in=0.7,scatter=0.2
```

| nodes | idle hours | refused | bitrate |
|---|---|---|---|
| 200 | 0 | 25.5% | 11% |
| 220 | 0 | **20.1%** | 12% |
| 250 | 0 | 12.3% | |
| 300 | 0 | 4.2% | |
| 200 | 1 | 7.5% | 43% |
| 200 | 3 | 0.9% | 65% |
| 200 | 12 | none | 94% |

So the second goal is met, and the first is out of any scheduler's reach. If everybody got `lite` and nothing were wasted, this evening would need 234 nodes for each second that `lite` and its audio cost, which is 295 here. With cheaper prices, of 0.75 s for `lite` and 1.4 to 2.6 s for the others, 220 nodes refused 0.9% and 200 nodes 2.9%.
