# Kinds of client in the load generator

## The problem
`wick bench` played one polite player, so no figure from a whole cluster said what a download, a preloading page or a television does to the others. The [rules for such clients](what-a-viewer-plays.md) had been tuned on a model of the scheduler, by the author of the model.

## Decisions
- **Televisions have arrivals of their own.** A share of sessions would have been simpler. But a television stays four times as long, and the ramp fills the audience for one length of stay, so their share would have crept up for an hour. With two processes it is within 2 points of 70% at the ramp's end, and half an hour later.
- **Downloads and preloads come on top of the script.** As shares of the sessions they would have replaced viewers, and a run with them could not have been held against the same run without.
- **Each habit at ordinary speed must pass by itself,** beside the limit for all of them together. Otherwise adding televisions would loosen the check for everybody else.
- **The kinds are described in `bench.Kinds`.** `test/evening` keeps its own type, which also has pauses, links and balancers.

The default script is unchanged. Four configurations gave the same sessions, to the nanosecond, before and after.

## What a whole cluster showed
These are 24 drawn mixes of 160 s, on simulated time, on three nodes of four slots with emulated encodes. The scheduler is that of "Classify a request in one function, and book what viewers really use".

| clients | result |
|---|---|
| viewers at ordinary speed | Under 0.02% of stalls in 23 mixes. In the other, 17 adaptive viewers, most of them resting, stalled for 1.1% beside one download, and not at all without it. |
| viewers who were let in | In one mix, three were refused a segment of the title that was being preloaded. Without the preloads none was. |
| viewers at twice the speed, without CMCD | They stalled for 26 to 38% in all six full clusters. The model gives about 0.1%, but its fast viewers come before the cluster fills. |
| the same, with CMCD | 0 to 1.8%, in four mixes. |
| downloads | No request failed. A lane waited for up to 17 to 22 s, in every mix. |

## Real processes, beside the last release
The same scheduler and cluster ran beside 3e978b05's, once each with seed 1, for 100 to 120 s. The machine was busy, and the generator up to 166 ms late at p99.

| `wick bench` | stalls at 3e978b05 | now | bitrate, then and now |
|---|---|---|---|
| `--viewers 20 --rise 30s --downloads 1` | 57% | 0 | 36%, 100% |
| `--viewers 150 --rise 1m --televisions 0.4 --resting 0.4 --fast 0.2 --downloads 2 --preloads 10` | 68% | 0.066% | 4.8%, 27% |
| `--viewers 100 --rise 1m --televisions 0.7` | 0.002% | 0.004% | 41%, 40% |

The second still failed `wick check`: its televisions stalled for 0.11%, and one warm start took 1.1 s. Its fast viewers stalled for 36%.

In `TestPlayersPlayOnWhileShakaDownloads`, hls.js, dash.js and Shaka, with HLS and with DASH, each played for 90 s without a stall, while Shaka saved 345 segments. Shaka played 360p throughout, perhaps because emulated segments are too small for its estimate of the line. It was not run without the download.
