# How far to encode ahead

A player already fetches 30 s ahead, so lookahead does not prevent stalls. It makes later segments ready when they are asked for, and it wastes whatever lies past the point where a viewer leaves or seeks. The goals were 75% ready and 95% of slot time fetched.

Method: commit 5122994, where `EXPERIMENT=lookahead-N` sets the depth, and `go run ./benchmarks peak --nodes 20 --viewers 2500 --fold 1 --prewarm off --duration 90s --seed 1 --data /dev/shm`. That is a tenth of the emulated fleet at 80% load. The four ran side by side, once, on a machine that had other work, so their start times are not worth comparing.

| segments ahead | later segments ready | slot time fetched | slots busy | stalls |
|---|---|---|---|---|
| 0 | 0% | 99.7% | 82.1% | none |
| 1 (kept) | 86.9% | 98.1% | 83.3% | none |
| 2 | 90.3% | 96.3% | 84.7% | none |
| 4 | 93.3% | 89.3% | 91.4% | none |

One segment gets nearly all of the gain, because a full buffer asks every 4 s and no encode takes over 2 s. What stays unready is the filling of a buffer, when requests come faster than one slot encodes. Two would meet both goals too, but it costs 1.4% of the fleet for 3 points that no viewer can see. Four misses the goal.

The simulation before any code gave 98, 96 and 92% fetched for depths 1, 2 and 4, which was close.
