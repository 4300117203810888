# What the fixes since 0.3 cost on the main job

Each bug's file gives its own cost. This is their sum, where it could be timed.

Release 0.3 and commit abfb8fa ran in turn, three times each, on an idle machine of 32 cores. The run was `peak --scale 0.1 --fold 0 --viewers 0 --load 0.8 --ramp 10s --duration 20s --seed 1` of `bench/benchmarks`: 20 emulated nodes at 80% load, with only about 37 cold starts.

| | 0.3 | with the fixes |
|---|---|---|
| cold start, p50 | 201 ms | 200 to 202 ms |
| cold start, p90 | 216 to 219 ms | 219, 249 and 250 ms |
| cold start, slowest | 306 to 308 ms | 306 to 308 ms |
| warm start, slowest | 50 to 57 ms | 49 to 52 ms |
| CPU of the whole run | 171 to 176 s | 184 to 191 s |
| time of the whole run | 33.8 to 34.0 s | 34.4 to 34.5 s |

So the fixes cost about 8% of CPU, and the run, with its cluster's start, takes 0.6 s more. The worse p90 was not traced. Two earlier sets of three runs, with fewer of the fixes, cost about 6%. In one of them the slowest cold start took 354 ms against 306, in two runs of three.

Real video, imports and 200 nodes were not timed.

## The fixes since f6e34e0
That commit and 711b1336 ran in turn, three times each, with the same command and kind of machine.

| | f6e34e0 | with the fixes |
|---|---|---|
| cold start, p50 | 250 to 251 ms | 253 ms |
| cold start, slowest | 313 to 319 ms | 315 to 318 ms |
| warm start, slowest | 9 to 15 ms | 7 to 12 ms |
| a start's commit, p50 | 2 ms | 3 ms |
| CPU of the whole run | 176, 177 and 184 s | 187, 191 and 202 s |

Nobody was refused or stalled. The fixes cost about 8% of CPU, which was not traced. The slower commit fits the log's second sync, and will be slower still on a disk whose syncs are. Real video was not timed.

Commit c0aef7c0, timed in the same way, had a cold p50 of 251 to 254 ms against 250 to 254, and took 190 to 193 s of CPU against 180 to 193.

### Real video
Each trial was `capacity --ramp 45s --duration 55s --seed 2 --trials 1` of `bench/capacity`, on 24 of 32 cores, with the builds in turn. `--viewers 13.85` gives 31.6 viewers, and `--viewers 12.5` gives 27.8. A trial passes at 70% of the bitrate.

| viewers | build | bitrate in each trial | |
|---|---|---|---|
| 31.6 | f6e34e0 | **59**, 76, **69**% | |
| | c0aef7c0 | **62**, **60**, **69**% | One trial refused two viewers. |
| 27.8 | f6e34e0 | 84, **65**, 85, 86% | In the failed trial the cores waited 87 s for the host, and otherwise 10 s at most. |
| | df1b007b | 78, **61**, 89, 80% | In the failed trial they waited 47 s, and otherwise 15 s at most. |
| 27.8, on a slower host | f6e34e0 | **34**, **19**, **51**, 77% | The cores waited 541, 769, 352 and 175 s. The first two refused 2 and 5 viewers. |
| | a1f685d0 | 72, **49**, **56**, **58**% | They waited 104, 246, 223 and 244 s. Nobody was refused. |

The last two rows follow the host's waits too closely to compare the builds. The headline of 31.6 viewers held for neither build. The fixes may cost a few points of bitrate, which is less than trials differ by.
