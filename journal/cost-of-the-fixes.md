# What the fixes since 0.3 cost on the main job

Each bug's file gives its own cost. This is their sum, where it could be timed.

Release 0.3 and the fixed code ran in turn, three times each, on an idle machine of 32 cores. The run was `peak --scale 0.1 --fold 0 --viewers 0 --load 0.8 --ramp 10s --duration 20s --seed 1` of `test/benchmarks`: 20 emulated nodes at 80% load, with only about 37 cold starts.

| | 0.3 | with the fixes |
|---|---|---|
| cold start, p50 | 201 to 202 ms | 202 to 203 ms |
| cold start, slowest | 305 to 306 ms | 307, 353 and 354 ms |
| warm start, slowest | 50 to 56 ms | 49 to 64 ms |
| CPU of the whole run | 164 to 175 s | 179 to 185 s |
| time of the whole run | 33.6 to 33.8 s | 34.4 to 34.5 s |

So the fixes cost about 6% of CPU, and the run, with its cluster's start, takes 0.7 s more. In two runs of three the slower starts took 50 ms more, which was not traced. Before the last fixes to dispatch, three such runs had a slowest start of 310 ms against 308, and 175 to 197 s of CPU against 167 to 182.

Real video, imports and 200 nodes were not timed.
