# A saturated leader

## The problem
No benchmark could fill a real coordinator, since 1,000 whole nodes don't fit on one machine. `bench/leader` keeps only the code that talks to it. Its voters run no repair, which would look for the segments' bytes. Only three vote, so the cost of sending the log to 64 members is missing. They serve no viewers, so a new leader has no titles in its cache, which a real one would.

At 125,000 viewers, commit aa92885 collapsed. Each cell has three runs on a quiet 32-core machine.

| | saves a second | the leader's cores | its queue is busy | 503s in 8 s | cold p99 |
|---|---|---|---|---|---|
| aa92885 | 9,800 to 19,800 | 13.9 to 14.7 | 83 to 100% | 82,808 to 97,529 | 12 to 18 s |
| runs, caches and batching | 25,700 to 28,600 | 5.3 to 6.0 | 100% | 0 | 0.72 to 0.84 s |

In the second row a third of new viewers were still refused. One run of the first lost a follower to a clash of ports.

A second comparison ran the second row's code beside b614039, which also books and steers viewers, ranks them by their buffers, and has the pointers below. The second row's code then had a cold p99 of 0.70, 0.76 and 5.7 s, so it is at its edge. b614039 was worse: 4.1 to 8.2 s, on 7.1 to 7.8 cores. I did not find out which change did that. One suspect is the deeper lookahead for players that fill their buffers. Another is the benchmark: its first viewers come with full buffers, which the coordinator can't know of.

## Each change
These are single runs of 12,000 viewers and 600 small workers, on four cores of a very busy machine. Differences of 15% are noise.

| | the leader's cores |
|---|---|
| [runs](runs.md) | 1.46 |
| and parsed recipes, lingering messages, brief reports and grants without plans | 1.17 |
| and a cache of 65,536 titles, where 8,192 were enough for so few viewers | 1.36 |

Profiles say more. Parsing recipes was 9 to 13% of the leader. Finding a job's run and its price factor in maps was 21% of the queue's time at full size, and jobs now point to both.

## What is left
The second row's profile is flat. Of its 6 cores, the queue takes 1.0, Go's scheduler 0.85, links 0.8, the collector 0.6, decoding 0.5, titles and prices 0.4, and following playheads 0.4. Most of the queue's 35 µs for a saved segment seem to be cache misses in maps.

I expected batching to bring the leader near one core. It can't while every request and every segment passes through the queue. The next steps would be one job for several segments of audio, which is half of all saves, and then [one lease for a run](leasing-runs.md).

A duplicate claim still reads the store. Every claim needs a job, and the queue drops a repeat before it reaches the log, so I left that alone.

## A node's own overhead
I profiled 20 emulated nodes at their peak, and changed nothing. Serving HTTP took 25%, syncing the log 9%, Go's scheduler 10% and reading links 10%, and no item was worth a quick change. The cost at 200 nodes was not measured.
