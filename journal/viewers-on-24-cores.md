# Viewers on 24 cores

## The question
[Three changes](viewers-a-core.md) were meant to carry more viewers, but no search had measured the build that has just those three. Does it reach 1.35 times the viewers of commit 3e978b05, and three times those of one ffmpeg a viewer? And has all else in version 10 made a small cluster slower?

## The answer
**It carries about 1.2 times the viewers of 3e978b05, and about twice ffmpeg's. Both goals are missed.** *Version 10* is commit 54564189. Each cell has the most viewers that passed and the fewest that failed, and the ratios are of those that passed.

| seed | version 10 | 3e978b05 | ffmpeg | over 3e978b05 | over ffmpeg |
|---|---|---|---|---|---|
| 2 | 32.2, 35.2 | 27.4, 29.1 | 15.0, 18.3 | 1.18 | 2.1 |
| 3 | 33.0, 35.9 | 26.5, 27.6 | 14.5, 17.5 | 1.25 | 2.3 |
| 4 | 35.2, 37.8 | 30.4, 32.2 | 18.5, none | 1.16 | 1.9 |
| mean | 33.5, 36.3 | 28.1, 29.6 | 16.0 | **1.19** | **2.1** |

Those loads put the first ratio between 1.13 and 1.29, and the second at 2.3 or less. No load was tried twice, and equal trials have differed by 7 to 20 points of bitrate, so either end could move. Two of version 10's failures were by under 2 points, so its limit is probably near their loads. The peer's is the least exact, and is not bounded above on seed 4.

| at each seed's largest pass | goal | 3e978b05 | version 10 |
|---|---|---|---|
| idle share of the cores | under 8% | 15, 14, 7% | 3, 1, 7% |
| fetched over watched | 1.2 | 1.33, 1.54, 1.43 | **1.39, 1.41, 1.47** |
| cold p99, in ms | no worse | 522, 366, 375 | **689, 478**, 351 |
| the nodes' own CPU for a segment, in s | | 0.08, 0.07, 0.06 | 0.07, 0.06, 0.06 |

A trial has 5 to 15 cold starts, so its p99 is its slowest. Over all nine trials, that had a median of 478 ms (331 to 689), against 396 ms (366 to 522) with fewer viewers. So **the slowest start at the limit may be a fifth slower,** which fits cores that no longer idle. The typical one took 262 to 364 ms, against 265 to 329.

An idle cluster is no slower. In seven turns of `bench/realvideo` on a second machine, a cold start took 425 ms (400 to 440) against 422 (390 to 480). A seek took 494 ms (450 to 530) against 515 (460 to 560). Its cases with real players failed, since the benchmark no longer served its own script. That is fixed, but they were not timed again.

## Every trial
Each is `bench/capacity --ramp 45s --duration 55s --trials 1 --verbose`, from version 10, in this order on one AMD EPYC machine. Its host withheld at most 0.3% of the CPU in any window, and a plain decode of a segment took 1.0 to 1.2 s. Each load was a step up or down from that seed's last, or halfway between a pass and a failure. *Aim* is `--viewers`. Nobody was refused or got a wrong reply, and **bold** fails the trial.

| | seed | aim | viewers | bitrate | in `lite` | stalls | cold p99, ms | idle, % | fetched / watched | waits over 3 s |
|---|---|---|---|---|---|---|---|---|---|---|
| 3e978b05 | 2 | 12.94 | 29.1 | **61%** | | 0 | 517 | 10 | 1.37 | 86 |
| ffmpeg | 2 | 7.13 | 12.3 | 81% | | 0 | 2,003 | 17 | 1.40 | |
| version 10 | 2 | 15.95 | 35.2 | **56%** | **11%** | 0.01% | 430 | 3 | 1.40 | 85 |
| 3e978b05 | 3 | 25.68 | 29.4 | **67%** | | 0 | 379 | 10 | 1.53 | 33 |
| ffmpeg | 3 | 11.49 | 12.1 | 83% | | 0 | 1,305 | 22 | 1.72 | |
| version 10 | 3 | 26.86 | 30.6 | 90% | | 0 | 505 | 5 | 1.43 | 28 |
| 3e978b05 | 4 | 28.09 | 29.5 | 78% | | 0 | 385 | 8 | 1.43 | 20 |
| ffmpeg | 4 | 15.48 | 12.3 | 77% | | 0 | 1,436 | 17 | 1.89 | |
| version 10 | 4 | 32.59 | 35.2 | 89% | | 0 | 351 | 7 | 1.47 | 18 |
| 3e978b05 | 2 | 11.83 | 25.8 | 92% | | 0 | 472 | 19 | 1.51 | 8 |
| ffmpeg | 2 | 8.4 | 15.0 | 78% | | 0 | 2,308 | 5 | 1.49 | |
| version 10 | 2 | 13.33 | 30.3 | 92% | | 0 | 460 | 5 | 1.42 | 18 |
| 3e978b05 | 3 | 22.8 | 26.5 | 74% | | 0 | 366 | 14 | 1.54 | 19 |
| ffmpeg | 3 | 14.15 | 14.5 | 78% | | 0 | 2,517 | 2 | 1.78 | |
| version 10 | 3 | 31.17 | 35.9 | **69%** | | 0 | 655 | 3 | 1.25 | 189 |
| 3e978b05 | 4 | 30.26 | 32.2 | **46%** | **8%** | 0.01% | 496 | 11 | 1.44 | 92 |
| ffmpeg | 4 | 17.97 | 15.2 | 77% | | 0 | 2,476 | 3 | 1.89 | |
| version 10 | 4 | 39.55 | 41.5 | **53%** | | 0.02% | 331 | 3 | 1.42 | 73 |
| 3e978b05 | 2 | 12.37 | 27.4 | 81% | | 0 | 522 | 15 | 1.33 | 84 |
| version 10 | 2 | 14.15 | 32.2 | 92% | | 0 | 689 | 3 | 1.39 | 31 |
| 3e978b05 | 3 | 23.84 | 27.6 | **66%** | | 0 | 396 | 13 | 1.55 | 34 |
| version 10 | 3 | 28.94 | 33.0 | 85% | | 0 | 478 | 1 | 1.41 | 56 |
| 3e978b05 | 4 | 28.94 | 30.4 | 76% | | 0 | 375 | 7 | 1.43 | 32 |
| version 10 | 4 | 35.11 | 37.8 | **68%** | | 0.02% | 606 | 1 | 1.34 | 84 |
| ffmpeg | 2 | 9.47 | 18.3 | 71% | | **1.15%** | **3,578** | 1 | 1.35 | |
| ffmpeg | 3 | 15.95 | 17.5 | 75% | | **0.33%** | **4,980** | 1 | 1.68 | |
| ffmpeg | 4 | 20.24 | 18.5 | 73% | | 0 | 2,320 | 1 | 1.80 | |

### After the last fixes
Admission and the deadlines of starts changed after 54564189. So 4ca7a501 took turns with it on another quiet machine, once at each load. Each cell gives the earlier build first. All twelve trials passed with no refusal, and the builds don't differ by more than equal trials do.

| seed | aim | viewers | bitrate | stalls | cold p99, ms |
|---|---|---|---|---|---|
| 2 | 14.15 | 32.3 | 83, 94% | 0.03, 0% | 625, 540 |
| 3 | 28.94 | 33.0 | 91, 90% | 0, 0% | 524, 532 |
| 4 | 32.59 | 35.2 | 84, 86% | 0.04, 0% | 430, 409 |
| 2 | 15.95 | 35.2 | 87, 92% | 0, 0% | 388, 431 |
| 3 | 31.17 | 35.9 | 90, 80% | 0, 0% | 514, 628 |
| 4 | 35.11 | 37.8 | 73, 81% | 0.06, 0.07% | 643, 568 |

The last three loads had failed on the first machine. A decode took 1.0 s here, against 1.1 s there, so a limit holds only for its machine. Neither 3e978b05 nor ffmpeg ran here, so these give no new ratio.

### Televisions
These have `--televisions 0.7` and seed 1, on the second machine, where a decode took 1.2 s. The last column covers the whole trial, with its imports.

| | aim | viewers | bitrate | in `lite` | stalls | refused | cold p99, ms | idle, % | seconds that the cores waited for the host |
|---|---|---|---|---|---|---|---|---|---|
| 3e978b05 | 36.17 | 23.4 | **42%** | **24%** | 0.07% | **4** | 1,230 | 16 | 496 |
| version 10 | 43.89 | 31.8 | **44%** | **12%** | 0.05% | 0 | 680 | 6 | 367 |
| 3e978b05 | 27.26 | 18.3 | 90% | | 0 | 0 | 395 | 49 | 9 |
| version 10 | 34.59 | 25.2 | 85% | | 0.05% | 0 | 588 | 13 | 29 |
| 3e978b05 | 30.71 | 20.6 | 88% | | 0 | 0 | 383 | 35 | 49 |
| version 10 | 37.26 | 28.3 | 85% | | 0.07% | 0 | 558 | 7 | 1 |

**These give no ratio.** The host spoiled the first pair, and the search then went too low for 3e978b05, whose best trial left a third of the cores idle. Version 10 carries at least 28.3, though its stalls there are near the floor.

## Where the time goes
These are version 10's largest passes, on seeds 2, 3 and 4. The cores' shares come from `/proc/stat`, over the window of 55 s.

| | limit | measured |
|---|---|---|
| viewers a core | 2.2 if nothing unwatched is made; 1.85 with buffers of 12 s | 1.34, 1.38, 1.47 |
| the cores: user | | 93.7, 95.4, 90.6% |
| the kernel, with the network | | 3.0, 3.1, 2.8% |
| waiting for the disk, or withheld | | 0.1% at most |
| idle | | 3.2, 1.4, 6.5% |
| a cold start, typical / slowest, in ms | [200 to 300](where-the-time-goes.md#the-table) | 310 / 689, 281 / 478, 276 / 351 |
| its playlists | | 3 / 10, 6 / 9, 4 / 10 |
| its queue | | 1 / 4, 1 / 4, 1 / 2 |
| its encode | | 285 / 667, 263 / 450, 254 / 337 |
| its two copies | | 10 / 16, 9 / 18, 10 / 17 |
| its commit | | 3 / 7, 3 / 4, 2 / 6 |
| the longest wait of a later request, which a buffer hid | | 5.6, 5.0, 4.1 s |

The limit of viewers is calculated. The cheapest mix of rungs that gives 70% of the bitrate costs 1.83 s for a segment of 4 s, on one thread, and no segment is shared. That is 1.5 to 1.6 times what wick carries. The three nodes share one machine, so there is no tail of machines. The slowest starts were last because they had more work: the encode was 94 to 97% of each.

### The remaining core-seconds
This is the mean of those three trials. The encoders' share is measured. It is split by calculation, from the ratios of saved to fetched and of fetched to watched, as if all segments cost the same.

| of 1,320 core-seconds | | |
|---|---|---|
| decoding what was watched, at the plain decode's price | 411 | 31% |
| scaling, x264, audio, lead-ins and cancelled jobs for it | 435 | 33% |
| **fetched, and not watched in the window** | 357 | 27% |
| saved and never fetched | 28 | 2% |
| the nodes | 33 | 3% |
| idle, and the viewers themselves | 56 | 4% |

The cores are busy, so each must be given less to do. What stands in the way:

- **Buffers.** A quarter of the time fills them. Only a wait holds a player back, and [a wait makes it step down](viewers-a-core.md#what-lost). A window of 55 s overstates this loss, since every viewer is new.
- **The fall is steep.** These trials got 85 to 92% of the bitrate, and 7 to 9% more viewers got 56 to 69%. A lower rung saves little, since the decode stays, so the room above 70% buys few viewers.
- **The decode** is nearly half of the encoders' time. Only a quicker decoder would shrink it.
