# Finding both releases' limits in one run

[Earlier trials](capacity.md) ran on machines of different speeds, and none had both a pass and a failure for each release. The best of them, 34 viewers, was on the seed that the scheduler had been tuned on.

So commit 1fa5a101 and release 0.4 took turns on one 32-core machine, with seed 2 and one trial of 55 s for each audience. A plain decode of a segment took 1.10 s. *Aim* is the value of `--viewers`.

| binary | round | aim | viewers | verdict | bitrate | stalls | cold p99 | fetched/watched | encoders' CPU a segment | lite |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.4 | 4 | 9.48 | 18.7 | passes | 94% | 0 | 377 ms | 1.53 | 3.29 s | 0 |
| 0.4 | 5 | 11.21 | 22.8 | passes | 78% | 0 | 971 ms | 1.36 | 3.61 s | 0 |
| 0.4 | 3 | 13.27 | 29.4 | fails; 2 refused | 59% | 1.70% | 522 ms | 1.14 | 3.37 s | 0 |
| 0.4 | 2 | 18.57 | 35.0 | fails; 1 refused | 28% | 1.23% | 583 ms | 1.20 | 3.07 s | 0 |
| 0.4 | 1 | 26 | 44.6 | fails | 26% | 2.92% | 795 ms | 1.21 | 2.78 s | 0 |
| 1fa5a101 | 4 | 13.85 | 31.6 | passes | 79% | 0 | 729 ms | 1.37 | 2.47 s | 0 |
| 1fa5a101 | 5 | 16.39 | 35.8 | fails | 49% | 0 | 578 ms | 1.32 | 2.44 s | 11% |
| 1fa5a101 | 3 | 19.39 | 39.7 | fails | 55% | 0 | 468 ms | 1.37 | 1.93 s | 3% |
| 1fa5a101 | 2 | 27.14 | 46.2 | fails | 36% | 0 | 496 ms | 1.34 | 2.03 s | 8% |
| 1fa5a101 | 1 | 38 | 60.2 | fails | 29% | 0.0007% | 506 ms | 1.35 | 2.11 s | 27% |

The best passes are 1.38 times apart. The failures bound the true gain to between 1.07 and 1.57, which excludes the goal of 2. No start was late with either release, and 1fa5a101 refused nobody.

## What went wrong
- Seed 2 brings 1.6 to 2.3 times the aim, so three trials of each went on overload. Aims of 12.2 for 0.4 and 15 for the other would narrow the bounds.
- 1fa5a101 did worse with 35.8 viewers than with 39.7, with the cores 89% busy against 93%. No trial was repeated, and this run does not show the cause.
