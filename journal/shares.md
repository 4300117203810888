# Leasing the queue in shares

## The problem
One goroutine heard of every viewer of an unsaved title. At 250,000 viewers, 90,000 of them cold, it was 95% busy and 22% of newcomers were refused. On 50 machines, coordinators fell in turn from 120,000 viewers, because each new one had to learn of them all again. [Two rounds](headroom.md) [of tuning](leasing-runs.md) had left a flat profile.

A viewer of a saved title behind a CDN costs the queue about 0.1 µs a second, and a cold one 9 to 14 µs, or 18 to 30 with a job for each segment. So only the cold count, and a queue is full at 70,000 to 110,000 of them.

## The options
These were tried on 3e978b05, in `test/evening` with real video's prices and 2.5 viewers a slot. Bitrates are percentages of what viewers wanted, and all are simulated.

| option | result | verdict |
|---|---|---|
| **shares** | On 2,048 slots, one queue gave 80.0, two 80.0, four 79.3 and sixteen 74.7. Through eight elections in 48 s, one queue on the leader gave 60.6, and queues that outlived them 74.9. | built |
| shares of 256 slots | 12% were refused in a premiere. When a quarter of the workers vanished, 27% were refused unless workers could move. | so shares are large, and workers move |
| a broadcast price that steers | up to 7 points of bitrate less | no |
| a price, and no bookings | Viewers stalled for 47 and 79% of two floods. A price learns of a viewer only once it is in. | no |
| runs that pace themselves | 5 points less, for perhaps twice the viewers | no |
| refusing newcomers once the queue is 85% busy | It carried 625 viewers where 920 had played without a stall. | no; a busy queue adds a share |
| dividing the ledger | Warm requests would need a round trip. | not tried |

The table of slices follows Google's Slicer, and the two numbers that each share reports follow Doorman.

## Decisions
**A small cluster writes no table.** The first design gave every cluster a deputy, so that its queue would outlive elections. But an election in a small cluster nearly always means that the leader has failed, and a queue on a follower pays a round trip for each commit and can fail by itself. So the coordinator holds the only share, under a lease whose number equals its epoch. That needs no entry, and its messages are those of the last release, which is all that a rolling upgrade needs.

**A lease is numbered by its epoch and a count.** A bare counter would repeat after a recovery from an older ledger, and workers would take a new queue for one that they know. A lease also names its deputy's boot, for the same reason.

**The coordinator renews the table, and the deputy takes the new epoch only from there.** It could take it from Raft, and the ledger would still reject an ended lease. But it would then give orders under an epoch that had never granted it anything. The price is one commit after each election, during which workers reject its orders. It repeats them at their next report, and proposes again the batches that the ledger refused.

**Workers are hashed into slices, like titles.** The plan was for the coordinator to tell a deputy to give slots away, and for the deputy to tell workers where to go. With slices in the table, who obeys whom is a function of the table alone, the fence covers it, and two messages and a worker's state are not needed. Each deputy reports its slots by slice, so a move is exact even with a few large workers.

**A deputy answers heartbeats as a coordinator does.** It passes on the coordinator's word about the majority and the members, which it gets only while its lease stands. So an origin keeps one unchanged table for each share, and to each of those a lost deputy looks like a lost coordinator.

**Shares go by the fleet, and not only by load.** Dividing takes 10 s on an idle fleet and most of a minute on a full one, which is too slow for a crowd.

**The coordinator grows patient.** In the first large run, on a machine that was short of CPU, the cluster ended with 10 of its 12 shares, so deputies that were only late had been replaced. Each replacement makes every origin and worker restate. So when a replaced deputy speaks again soon, the 0.6 s double, to at most 2.4 s. Only a unit test shows this by itself: twenty stalls of 1.5 s cost two replacements, and not twenty.

## What dividing costs
`go test -tags manual ./test/evening -run TestWhatDividingCosts -v` simulates 7,000 viewers on 1,200 slots, which are 97 to 99% busy, with one seed. The fault comes as minute 5 begins. No run had a refusal, a stall or a late start.

| bitrate, % | minute 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|
| one queue | 79.5 | 80.1 | 81.3 | 83.6 | 84.9 |
| two shares | 79.1 | 79.8 to 79.9 | 81.2 | 83.2 | 84.8 |
| one queue, and an election | 79.5 | **77.8** | **79.0** | 82.1 | 84.6 |
| two shares, and an election | 79.1 | 79.8 to 79.9 | 81.2 | 83.2 | 84.8 |
| one queue that becomes too busy, and is divided | 79.4 | **75.3** | **77.6** | 81.4 | 83.7 |

So two shares cost at most 0.4 points, and an election costs them nothing. Dividing a full cluster costs up to 5 points for a few minutes. That was not traced: a new deputy knows nothing of its viewers' buffers, and their decoders stay behind on the old share's workers.

When a deputy falls silent just as eight starts come, its own take 1.05 to 1.11 s, and the others their usual 0.3 s (whole nodes on simulated time, four seeds). With a real process stopped for 30 s and 3,500 leases out, they took 1.0 to 1.1 s and 0.5 s, and workers rejected 12 grants when it woke.

## The big night does not fit one machine
`bench/leader -viewers 90000 -workers 2000 -cold 1 -settle 31s -window 8s` ran three times each, in turn, on 32 cores, with emulated encodes. With shares it also had `-voters 7 -threads 6 -cached 910000`, so the two loads differ, and the runs are no fair comparison.

| | one queue, 90,000 viewers | 6 or 7 shares, 1,000,000 viewers |
|---|---|---|
| the coordinator's cores | 5.5 to 5.6 | 2.6 to 2.7 |
| the busiest queue | 100% | 30, 49 and 59% |
| cores of the load; of all voters | 11 to 12; not measured | 15 to 17; 13.5 to 16.2 |
| the load's longest pause | 0.1 to 0.9 s | **2.2, 17.6 and 10.0 s** |
| cold p99 | 0.8 to 1.6 s | **2.5, 25.6 and 20.0 s** |
| newcomers refused | 0, 1.2 and 22% | 0, 1.5 and 2.8% |
| 503s to viewers who were watching | none | **99, 41,384 and 56,094** |
| stalls | at most 0.002% | 0, **1.1 and 0.6%** |

**So viewers fared worse with shares here, and the target is missed.** The load and the voters together took 31 of the 32 cores, and the one process that holds every origin and worker stood still for seconds. That probably explains the errors, but it was not shown. A premiere of 100,000 then had 3% and 32% of newcomers refused, in the two runs that ended in time. [The big night](big-night.md) has the runs that followed.

## Wrong guesses
- **That shares could do without run extensions at once.** The first build gave a deputy a job for each segment up to 12,000 slots. On one 32-core machine it collapsed at 45,000 cold viewers and at 90,000: the voters took 16 to 36 cores, the host withheld 150 to 450 CPU seconds of each run, and the load's own process stood still for up to 42 s. At 12,000 viewers, jobs cost the load 2.7 cores and five voters 3.4, so one machine can't hold 90,000 that way. That says nothing of separate machines, where a deputy of 3,000 viewers would take 0.7 cores. Until that has run, a share of 4,000 slots leases runs as a whole cluster did.
- **That a share's planner could skip other titles as it read them.** Every deputy then decoded the whole catalogue, which was 15 to 18% of its profile. Skipping them by their keys makes the walk 6 to 13 times as fast with 20 shares (`BenchmarkADeputyListsItsTitles`).
- **That an older worker would simply never hear of a deputy.** It reports to the coordinator, which may hold share 0 under a later lease. It would have taken leases, and all its claims would have been dropped. Such a queue now gives it no work.

## How the fence is tested
`TestSharedSeeds` gives each new coordinator limits of its own, so that shares come and go amid the faults. Its referee keeps its own book of leases. It catches each of 15 planted bugs, the last by seed 403. `TestADeputyOrTheCoordinatorPausesAtEveryStep` pauses one of the two before each of its 129 and 224 steps around an election. Whole nodes passed 22 seeds of `TestFaultsInShares` and 18 of `TestStormsInShares`.

The seeds' first two failures were of shares that had a single worker, whose encoder was the fault. The scenario that allows no refusal now has four nodes or more for each share. Two sweeps of 7,000 seeds then found seven more:

| seeds | what happened | answer |
|---|---|---|
| 1 | A deputy won an election, and was then the only one left. Its queue took no renewal from a table of one share, so all its orders were rejected for good. | fixed |
| 1 | The coordinator moved workers before the last ones had arrived, and so for ever. The seed's wait between tables was far shorter than wick's. | It now waits until no deputy has a worker on its way. |
| 3 | A slow start on a share of one slot was refused at its deadline as held up. | The referee allows that in a divided cluster, while the encode runs. |
| 2 | A share's only worker was its new deputy, which was still finishing another share's work. | The referee allows that for 5 s. A real share has thousands of slots. |
