# Measuring the viewers of real video

## Problem
The published figures came from the stand-in encoder, and from viewers who hold 30 s and start on a segment's boundary. Real sources cost more, and real players fetch minutes ahead. There was no one command that said how many such viewers some cores carry.

A count of viewers means little alone, since any cluster carries more at 360p. So `test/capacity` counts them only at *floors of quality*: nobody refused, no start or seek over 3 s, stalls under 0.1%, 70% of the wanted bitrate, and no dropped frames. It does not score the picture; `test/realvideo` does.

## Choices
| question | choice | why |
|---|---|---|
| 200 different files? | Ten masters, each linked under twenty ids. | 200 files of five minutes take 60 GB. No two titles share a segment, but they share the page cache, so reading sources is flattered. |
| Import for every trial? | Once for each binary. A trial starts from a copy of the stopped cluster. | Two such imports side by side took nearly five minutes on 30 cores. |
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

## What went wrong
- x264's floor is FFmpeg's time at CRF 23, with ten masters being timed at once. At 27.7 viewers it came to 1.37 s, which with the decode is more than wick used. So it is a yardstick for the machine's speed, and no lower bound.
- Lead-in can't be told from other decoding from outside, so it has no row.
- Short ladders were expected to make room. At 33 viewers they saved 7% of a segment's CPU, for 34 points of bitrate. With 0.4 they saved 1%.
- `--ffmpeg` had one trial, so its own limit is not known.

## The estimate
`wick estimate` multiplies measured costs by the segments that the same viewers are first to ask for. Running the scheduler's simulation instead takes about 11 minutes for 25,000 viewers. Its allowance of 10% for lead-in and unfetched lookahead was a guess, of which the trials above explain 6 points. Held against [128 cores of real video](separate-machines.md), its price of a segment was within 10% (4.6 s against 5.0), but it gave 76 busy slots where 101 were, at 83% of the wanted bitrate. Its viewers keep their rungs, and real players change them, which takes new decoders and strands lookahead. So the slots for full quality now have a factor of 1.35, which is a fit to that one run. On a busy machine it twice put 360p above 480p, by 10 and 20%, so it needs an idle one.
