# Leasing runs

## The problem
At 125,000 viewers [the coordinator was full](saturated-leader.md), and its profile was flat. It heard 62,500 requests a second, and each of 25,000 segments a second cost it a job, a grant, an acknowledgement and a release. It also fed on itself. When it lagged, nothing was made ahead, so every viewer came to wait, and a wait cost more than a hit.

## The options
| option | result |
|---|---|
| Origins learn a run's worker from the log, and pace it directly. | Not built. It needs a link from each origin to each worker, or a relay. Admission and steering need each viewer's position anyway. |
| A run paces itself by the clock, and the coordinator hears of one request in four. | Not built. Each viewer who leaves would waste about two more segments of its 50. That is 4% of 40,000 slots, to save less than one core. |
| **Each request extends the run's lease, which is never acknowledged or released. Only a pressing request gets a job.** | Chosen. The job takes the work over where it stands, so hedges, failures and refusals keep one form, and a lost extension costs only time. |

A worker says in its reports that it takes extensions, and an origin says of each request whether it can do without an answer. So older nodes work beside newer ones, with a job for each segment. The cost in trust is that a worker that has runs may claim a segment for which the queue has no job.

## The result
`bench/leader` ran the old code (c9abec6, with the new benchmark) and the new (da07191) in turn on a 32-core machine, with 125,000 viewers and windows of 8 s. The host withheld 65 to 174 CPU seconds from each of the first three runs.

| run | the leader's cores | its queue is busy | new viewers refused | 503s | cold p99 |
|---|---|---|---|---|---|
| old, disturbed | 5.0 | 100% | 32% | 41,138 | 10.7 s |
| new, disturbed | 2.9 | 48% | none | 337 | 2.3 s |
| old, disturbed | 5.8 | 100% | 35% | 1,219 | 5.6 s |
| new | 2.5 | 33% | none | none | 1.1 s |
| old | 4.8 | 82% | 19% | none | 1.6 s |
| new | 2.5 | 35% | none | none | 0.94 s |

[Performance](../docs/design/performance.md) has the runs with faults. The benchmark now steers its viewers and copies the log to 64 members, so earlier figures don't compare.

## Each step
The steps were not timed alone on a quiet machine. These are single runs at 125,000 viewers, most of them on a machine that others kept busy, so they show only large changes.

| step | the leader's cores | its queue is busy | what else |
|---|---|---|---|
| Origins drop hits from which nothing follows (6aef8e3), lookahead has no job (988721c), and messages share packets (0e21746). | 3.5, and 4.8 in another run | 58%, and 92% | Both runs were on the quiet machine. The second collapsed, with 19,590 503s. |
| A viewer who waits and has time needs no job (63099a7), and there are fewer lookups (8ac5961). | 3.2 | 52% | It kept about 1,600 jobs, and recovered from a burst. |
| Most requests reach the queue without a read of the ledger (415b442). | 3.0, and 3.1 | 43%, and 63% | Reading messages fell from 0.37 to 0.24 cores. The second run was badly disturbed. |

The loss of half of the workers was studied with 20,000 viewers on 160 workers. Everybody is then steered down at once.

| step | the most jobs | its queue is busy |
|---|---|---|
| Runs move only to idle workers (89e1028), and the old rung's lookahead is taken back (301b340). | 10,277 | 14% |
| A run also begins without a job (8bf2dae). | 367 | 8%, against 6% before the loss |

With 4,000 workers and 12,000 viewers, a report every 400 ms in place of 200 took the leader from 0.75 and 0.82 cores to 0.57 (1b01f0d). A silent worker is then noticed 200 ms later.

## Why small clusters keep their jobs
`test/evening` was run with `Policy.LargeFrom` set to 1. On 400 overloaded slots little changed: 59% of the bitrate and no stalls either way, 238 refusals for 197, and 2.8% slow requests for 1.1%. But the loss of two nodes of five then stalled viewers, the crawler's scenario failed, and the loss of half of 400 slots had a late seek. A gate ranks only its own runs, and a small one has too few to even out. The threshold of 4,000 slots is a guess between that and where jobs become dear.

## Refusals with idle slots
One earlier run refused a quarter of its viewers with half of the slots idle. The same happened here, and the cause was in admission's input. It adds twice the queue's lag to a start's forecast, and that lag included hints, which starts overtake and which may wait for 4 s (cb78e44). The earlier run itself was not repeated.

## Origins that lost a majority which was there
After the loss of half of the workers, one run gave 23,048 503s for want of a majority, though every voter was up. To find out why, each message got the time of its sending, and each process printed every second its longest delays: on links, in handlers, in the log, in the ledger and of a plain timer. The runs below used 28 cores of a 32-core virtual machine, whose host withheld 19 to 135 CPU seconds from each.

The first such run gave 6,923 503s to viewers who were watching, all within one second. The coordinator was well throughout. Its majority was at most 0.10 s old, its oldest proposal 0.26 s, and its queue's last tick 0.11 s. It took at most 0.09 s over a message, and no write of the log took 30 ms. What stood still was the load's process, which holds every origin. Each of its pauses fell on one of its garbage collections. Those shrink the stacks of 125,000 goroutines, and most cores were idle meanwhile, so they probably waited for a lock of the runtime.

| half of the workers vanish | a collection of the load | longest unconfirmed | 503s to viewers who were watching | to starts |
|---|---|---|---|---|
| traced | 0.8 to 1.9 s | 2.6 s | 6,923 | 23 |
| the same program, with `GODEBUG=gcshrinkstackoff=1` | 0.2 to 0.7 s | 1.0 s | none | 3 |
| not traced, with that setting for the load alone; three runs | not measured | 0.5, 1.1 and 0.7 s | none | 2, 4 and 1 |

So the benchmark now gives its load that setting, and prints its own pauses. Its viewers and their requests are the same.

The pause was the benchmark's, but the refusals were a bug of the origin. One that stood still for 1.5 s, and then ticked before it read its link, took its own pause for the coordinator's silence. A real node can pause too. It now leaves its latest pause of a second or more out of that silence, for viewers who may be watching. Starts are refused as promptly as before. Only unit tests show this change, since all the runs above were made without it. A node that keeps ticking, but does not get to read its link for 1.5 s, still can't tell that from a cut. Nor can one that pauses twice without reading.

The suspects had been the closing of 500 links, the disk, and heartbeats behind other messages. The trace cleared them all, for these runs. The run with 23,048 was on another machine and had no trace.

## Wrong guesses
- I expected it to be enough that lookahead has no job. But about a quarter of requests wait, since a new viewer fills its buffer faster than one encoder works, and after any stall all do.
- I first leased runs only for encoders that keep a decoder. A run on separate machines used stand-in titles, and so filled the old queue at 78,000 viewers.
- A run moved whenever another worker was booked 10% less. In a shortage that only adds lead-ins.
- A new coordinator was first told that every request after a segment saved in any rung plays on. Seeks on popular titles then lost their rank. It must be the same rung.
- The coordinator told an origin that a request plays on only if it was unsure itself. With tickets it is sure, and an origin whose ledger lagged refused the viewer. The simulator found that once it had tickets.

## What is left
- The benchmark's load still pauses for up to 0.8 s, which probably adds to its slowest starts. Several load processes would end that. The run of 250,000 viewers had twice the goroutines, and was not repeated, so some of its 503s may be the load's too.
- **One core was not reached.** In a profile of 3.0 cores, links took 0.5, the queue 0.47, the collector 0.46, Go's scheduler 0.38, the inbox 0.27, decoding 0.21 and the ledger 0.22. Most of what remains goes by packets and by claims. Fewer of both would take one claim for a block of audio, relays for the log, and members that gather their workers' reports.
- **A cold p99 of 0.4 s is out of a scheduler's reach at these prices.** A 1080p seek takes 0.63 s to encode, in two parts of eight slots. At 20,000 viewers the p99 was 0.66 s.
- Audio is made up to 32 s ahead of its video, so a worker may read those bytes of a remote source twice. That was not measured.
