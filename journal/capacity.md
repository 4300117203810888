# Measuring the viewers of real video

## Problem
The published figures came from the stand-in encoder, and from viewers who hold 30 s and start on a segment's boundary. Real sources cost more, and real players fetch minutes ahead. There was no one command that said how many such viewers some cores carry.

A count of viewers means little alone, since any cluster carries more at 360p. So `bench/capacity` counts them only at *floors of quality*: nobody refused, no start or seek over 3 s, stalls under 0.1%, 70% of the wanted bitrate, and no dropped frames. It does not score the picture; `bench/realvideo` does.

## Choices
| question | choice | why |
|---|---|---|
| 200 different files? | Ten masters, each linked under twenty ids. | 200 files of five minutes take 60 GB. No two titles share a segment, but they share the page cache, so reading sources is flattered. |
| Import for every trial? | Only the titles that a trial plays, once for each binary. The others are listed as stand-ins. | Importing all took nearly five minutes on 30 cores. A first trial now needs half a minute. |
| Prewarm? | Off. | Idle slots would soon save much of so small a catalogue. |
| The source as a rung? | Not unless `--aligned` is given. | No GOP of the default masters divides a segment. |
| Which habits become the default? | Those of `wick bench`, but not of `bench.Standard`. | Fault tests and the older scenarios keep their workloads. |

## Results
24 cores of a quiet 32-core AMD EPYC machine, with the two binaries in turn. Each row is one trial, of 55 s after a ramp of 45 s. The CPU is the encoders', for each distinct segment that was fetched, and includes its audio.

| binary | viewers | verdict | bitrate | stalls | cold p99 | cores busy | fetched over watched | CPU |
|---|---|---|---|---|---|---|---|---|
| 0.4 | 14.5 | passes | 89% | 0 | 649 ms | 74% | 1.79 | 2.64 s |
| 0.4 | 22.2 | passes | 83% | 0 | 393 ms | 94% | 1.50 | 2.69 s |
| 0.4 | 33.3 | fails | 38% | 0.45% | 677 ms | 96% | 1.20 | 2.66 s |
| d9dd7a85 | 22.2 | passes | 89% | 0 | 414 ms | 91% | 1.59 | 2.45 s |
| d9dd7a85 | 27.7 | passes | 86% | 0 | 708 ms | 95% | 1.55 | 2.20 s |
| d9dd7a85 | 33.3 | fails | 52% | 0.06% | 504 ms | 86% | 1.33 | 2.04 s |

d9dd7a85 has runs and the quicker encoder, but neither booking nor steering. Both limits lie between a trial that passed and 33.3, so these trials don't give the ratio between them.

Where its cores went at 27.7 viewers:

| | share of the 24 cores |
|---|---|
| a plain decode of what was fetched, at 1.17 s | 50% |
| x264, scaling, audio and lead-in | 38% |
| segments that were saved and not fetched | 5% |
| nodes | 2% |
| idle | 5% |

Across the first two rows, 35% of the work filled buffers and was not watched in the window. A short window overstates that, since every viewer is new.

### With booking and steering
A second run had the same settings, on a machine whose plain decode took 1.38 s. Nobody was refused in either run.

| binary | viewers | verdict | bitrate | stalls | cold p99 | cores busy | fetched over watched | CPU |
|---|---|---|---|---|---|---|---|---|
| 0.4 | 25.1 | fails | 55% | 0.03% | 883 ms | 95% | 1.51 | 2.60 s |
| 0.4 | 27.7 | fails | 52% | 0 | 763 ms | 94% | 1.56 | 2.38 s |
| b6140392 | 27.6 | passes | 86% | 0 | 756 ms | 95% | 1.46 | 2.29 s |
| b6140392 | 30.0 | passes | 76% | 0 | 805 ms | 92% | 1.40 | 2.17 s |
| b6140392 | 33.0 | fails | 63% | 0 | 529 ms | 93% | 1.35 | 2.01 s |
| one ffmpeg a viewer | 21.7 | fails | 66% | 0.58% | 3,832 ms | 99% | 1.49 | 2.97 s |

0.4 passed no trial here, so this run shows a gain of at least 1.2 times. Against its 22.2 of the first run, the gain is 1.35. The goal was 2.

Importing a five-minute title took both binaries the same: 19 to 21 core-seconds.

### With buffers giving way first
Two more runs had the same settings, after [those changes](buffers-before-quality.md). The draft of e4031d8f had the new price and deadlines. 17a3b2d3 adds one slot a segment, the taking back of lookahead, and recipe 6's quicker encoder. No start was late, and only the last row refused anybody: four viewers.

| plain decode | binary | viewers | verdict | bitrate | lite | stalls | cores busy | fetched over watched | CPU |
|---|---|---|---|---|---|---|---|---|---|
| 1.0 s | 0.4 | 17.2 | passes | 86% | | 0 | 90% | 1.58 | 3.07 s |
| | 0.4, fixed players | 20.6 | passes | 85% | | 0 | 95% | 1.64 | 2.70 s |
| | the draft | 29.3 | passes | 78% | 0 | 0 | 91% | 1.32 | 2.40 s |
| | the draft | 33.9 | passes | 70% | 0 | 0 | 91% | 1.27 | 2.13 s |
| | the draft, fixed players | 35.7 | fails | 62% | 4% | 0.02% | 93% | 1.23 | 2.31 s |
| 1.4 s | 0.4 | 20.5 | passes | 79% | | 0 | 95% | 1.43 | 3.08 s |
| | 0.4 | 23.4 | fails | 48% | | 0.17% | 93% | 1.48 | 3.02 s |
| | 17a3b2d3 | 38.7 | fails | 50% | 5% | 0 | 94% | 1.33 | 2.00 s |
| | 17a3b2d3 | 44.5 | fails | 37% | 11% | 0 | 91% | 1.27 | 2.17 s |
| | 17a3b2d3, `--aligned` | 77.1 | fails | 40% | 56% | 0.08% | 87% | 1.35 | |

I chose the second run's audiences by the model and the first machine, and got a slower one. So 17a3b2d3 has no trial that passed. A line through its two reaches 70% at about 30 viewers, against 21 for 0.4. b6140392 had carried 30 to 31 on a machine as slow, and had 63% at 33 where that line has 61%. The curve need not be straight. But **these runs do not confirm the model's gain** at the floors, and the next run should try 30 to 35.

In the aligned trial the source had 18% of the play time, where it once had 5 to 8%. The model gives 30%, but its sources all have 8 Mbit/s, and these have up to 15.

Beside that trial, six other cores were flooded with a script for 100 fixed players. Eleven played at once, 72% of the time on the lite rung. No start was late, stalls were 0.10%, and the cores were 86% busy.

## What went wrong
- x264's floor is FFmpeg's time at CRF 23, with ten masters being timed at once. At 27.7 viewers it came to 1.37 s, which with the decode is more than wick used. So it is a yardstick for the machine's speed, and no lower bound.
- Lead-in can't be told from other decoding from outside, so it has no row.
- Short ladders were expected to make room. At 33 viewers they saved 7% of a segment's CPU, for 34 points of bitrate. With 0.4 they saved 1%.
- `--ffmpeg` had one trial, so its own limit is not known.

## The estimate
`wick estimate` multiplies measured costs by the segments that the same viewers are first to ask for. Running the scheduler's simulation instead takes about 11 minutes for 25,000 viewers. Its allowance of 10% for lead-in and unfetched lookahead was a guess, of which the trials above explain 6 points. Held against [128 cores of real video](separate-machines.md), its price of a segment was within 10% (4.6 s against 5.0), but it gave 76 busy slots where 101 were, at 83% of the wanted bitrate. Its viewers keep their rungs, and real players change them, which takes new decoders and strands lookahead. So the slots for full quality now have a factor of 1.35, which is a fit to that one run. On a busy machine it twice put 360p above 480p, by 10 and 20%, so it needs an idle one.

The scheduler's simulation gives a check that the factor was not fitted to (`test/evening/estimate_test.go`): 300 viewers of 1,600 titles, at the prices of 1080p masters. On the 83 slots for no refusals, nobody was refused. On the 239 for full quality, everybody got the whole ladder, and 142 slots were busy at the peak where the estimate gave 203. So there it errs on the safe side, by 43%. No second run of real video has checked it.
