# Runs of segments

## The problem
An encoder that did not make the segment before must decode from the source's last keyframe. The queue preferred the last segment's worker only if that had room at that instant. In `bench/leader`, with 12,000 viewers on nearly full workers and keyframes every 10 s, 44.5% of the segments that were no starts found a warm decoder. Each miss adds work, which causes more misses.

There were two more causes. After a start on two workers, the next segment went to the one that had made the *first* part. And a gate with one free slot prepared only the first part, so the second began later in a process of its own.

## The options
| option | result |
|---|---|
| One lease for a whole run. Origins learn its worker from the log and pace it, and the queue hears only claims. | Not built. A worker has no port for an origin to reach, and tickets bring every request to the coordinator anyway. Failures, hedges and adoption would each need a second form. Large clusters later got [another form of it](leasing-runs.md). |
| **A job and a lease for each segment, and a run that decides where and when** | Chosen. A run books its price on its worker. Its jobs wait there, unless they would be late or the worker is overbooked. |

## What it gains
The same emulated run then had 95.4% on warm decoders, with no 503 in place of 220. Each is one run on a busy machine. With 125,000 viewers on 1,000 workers it had 100.0% three times, against 43, 64 and 70%. Three later runs of the same code had 100, 99 and 51%: the share falls when [the coordinator](saturated-leader.md) lags.

Four real viewers each fetched 22 segments of a 1080p24 clip with keyframes every 10 s, from 360p to 720p, filling a 20 s buffer. The cluster had two nodes of two slots, on four busy cores. Each row is one run. Frames are calculated from where each job's decoder stood, and include the lead-ins of two resumes and of the samples that are encoded twice.

| | jobs on a warm decoder, starts aside | frames passed for each one encoded | CPU for a segment | the longest that a viewer stalled |
|---|---|---|---|---|
| before; one viewer did not finish | 66 of 91 | 1.41 | 3.08 s | 5.1 s |
| runs | 87 of 92 | 1.12 | 2.64 s | 0.8 s |
| and one slot for a segment that has the time | 89 of 92 | 1.11 | 2.58 s | 0 |

Two of the last row's three misses were such samples. In the third, a start's first worker had taken over the second part. The gain of one slot is within the noise here: half of the jobs ran so.

## Smaller choices
- Prewarm's runs end every four segments. With no end, `wick warm` would make a title on one worker. Longer runs on two slots could outlast the minute after which the planner takes its work for dropped. This was not measured.
- Audio goes to the worker of its video, which has read those bytes. The saving in a bucket's traffic was not measured.
- A run takes one slot only while it is ahead of its viewer. A player that waits for a slow encode takes its own line for slow.

## Wrong guesses
- I first let a job with no lead-in go wherever there was room. In a full cluster only a quarter then stayed on their worker.
- Audio was first made three segments at once, all on its video's worker. When a fault test had a late start of audio, I blamed that and made them wait for each other. The starts stayed as slow. Their timings showed them waiting behind other starts of audio, so those are now spread over the workers.
- I first booked audio too, and kept the booking of a lease that had failed. Both tipped the choice of a start's worker for no reason.

## Booking did not slow the leader, as far as three runs show
Cold p99 at 125,000 viewers seemed to rise from under 1 s to 4 to 8 s when booking and steering came in. So that commit, 3eb8c16, took turns with its parent on a quiet machine.

| | the leader's cores | cold p99 | new viewers refused |
|---|---|---|---|
| before, in two runs; a third lost a port | 6.7, 5.5 | 4.7 s, 0.9 s | 36% |
| after | 7.8, 6.0, 6.7 | 2.4 s, 0.7 s, 3.8 s | 36 to 37% |

The ranges overlap. The queue is 100% busy in every run, so the tail is unsteady on both sides, and the queue's work for each segment is what must fall.
