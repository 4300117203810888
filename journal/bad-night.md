# Measuring the loss of a zone, and of half of the nodes

## The problem
The only benchmark that lost half of a cluster began empty, at the stand-in's prices. But a warmed cluster is the hard case: its viewers book no slots, and then need one for every segment whose copies are gone. A simulation of 21 nodes gave 6% of stalls for a zone and 37% for half. Nothing on real nodes could confirm that, or show what [zones](zones.md) and [doing without commits](doing-without-commits.md) gain.

## Warming a cluster in under a minute
| way | why not |
|---|---|
| Twelve idle hours, as in the simulation. | Emulated encodes hold their slots for their full time. |
| The usual fold of five titles. | Thousands of viewers would share each lost segment, which hides most of the loss. |
| A fold of one title for 50 viewers, of 20 minutes each, saved by the same nodes with 512 slots. They then restart with their own. | Built. 60 titles took 39 to 46 s on 13 cores. |

Viewers of the fold still share more than real ones, so the stalls after a loss of copies are too low. The cold viewers offer 40% of the slots at the standard list price, which is about 80% at the prices that these nodes charge.

## The runs
The first runs had 4,875 viewers on 39 nodes, and no archive. Each cell has the range of three.

| fault | audience | 503s to watchers | stalls, % | newcomers refused, % | admitted starts in time, % |
|---|---|---|---|---|---|
| A zone falls silent. | standard | 0 | 0.002 at most | 1.0 to **1.7** | 99.5 to 100 |
| | televisions | 0 | 0 | 0 | 99.6 to 100 |
| It wakes. | both | 0 | 0 | 0 | 100 |
| A zone dies. | standard | 0 | 0.001 at most | 0.5 to **2.7** | 100 |
| | televisions | 0 | 0.001 at most | 0.8 to **1.5** | 100 |
| It starts again. | both | **0 to 4** | 0.001 at most | 0 | 100 |
| 19 nodes die. | standard | **807 to 822** | 1.1 to 1.3 | 46 to 50 | **92 to 96** |
| | televisions | **535 to 569** | 0.5 to 0.6 | 38 to 53 | **92 to 95** |
| Two survivors keep pausing. | standard | 0, but **18 to 40** gave up | 13 to 14 | 70 to 77 | **91 to 96** |
| | televisions | 0, but **7 to 12** gave up | 8.1 to 8.9 | 68 to 72 | **93 to 95** |

Each audience had 13 cores of a quiet machine, and its generator was under 3 ms late at p99. The largest size that fits was not searched for. The episodes lasted only 23 s, which a buffer of 30 s mostly hides. Stalls carry over into the next episode, and are counted there.

- **A zone costs viewers nearly nothing.** At most 2 replies were unsaved, nothing was encoded again, and its return caused no repair. Up to 2.7% of newcomers were refused, which misses the goal of 1%.
- **Up to 4 requests of watchers got 503 as a dead zone started again.** That was not traced.
- **After the loss of half, with no archive, the limit is the slots.** The survivors made about 100 lost segments again a second, which is all that 200 slots can. The 535 to 822 refusals of watchers are probably requests that had waited 30 s for a slot: the report counts them when they begin, and the first viewer gave up 40 s after the loss. Few replies were unsaved, so consensus was not the limit, even with two survivors pausing.

## A silent zone under real video
[Four trials](zones.md#with-real-video) had all broken P3, and there were two suspects.

**The bench's own signer was one cause.** It asked any node for a signature, and waited for a frozen one to wake. With emulated encodes, 300 titles and a zone stopped for 15 s, the old bench had a start of 15.4 s in one of two seeds. It now asks the viewer's own node, and the slowest starts of the same seeds took 1.0 and 1.3 s.

**Lack of CPU was the other.** Six nodes of one slot on three shared cores were late or stalled outside the fault in each of four trials, one of them with pictures of 160×90. Starting an encoder process took 0.25 s of CPU there, and over 30 were running at once. The first guess was that a smaller picture would make room, and it made none.

With a quiet core for each node, 12 viewers of 180p and signed URLs, the build from before these rules had no stall and broke no promise in three trials of a silent zone and a dead one. The build with them had no stall for a dead zone, but **0.8, 1.9 and 3.2% for a silent one.** Those trials had other seeds, and shared their machine with two clusters that were warming on 26 cores just then. No reply was unsaved, so these rules did not act. Whether the cause is the neighbours or another change is open.

Two more seeds, one run each on six cores of a busy machine, did not clear the later build:

```sh
go run ./bench/benchmarks lose-zone --tier machine --nodes 6 --slots 1 --titles 20 --source 180p.mp4 --viewers 12 \
  --load 0 --session 30s --up=--signed --ramp 10s --duration 3s --episode 13s --seed 1
```

| seed | stalls, earlier and later build | a start's encode at p50 |
|---|---|---|
| 1 | 0 and 0.2% | 71 and 140 ms |
| 2, which needs every slot | 5.6 and 29% | 163 and 395 ms |

An encoder process starts as quickly in both.

**It was no regression.** The same command then ran on a quiet machine with seeds 1 to 4, each on eight cores, and the two builds took turns three times. Neither had a stall, a missed start or a broken promise in any of its twelve trials. A start's encode took 134 to 150 ms at p50 in the earlier build, and 114 to 142 in the later. Each trial used about 2.5 cores, its import and viewers included, so three busy cores were never enough.

## At full size, on separate machines
**Do 200 voters keep these promises for 25,000 viewers?** One machine can't say. 39 nodes and their viewers need about 11 cores, so 200 need nearly 60, and more while they elect or restart. Twenty shared machines of 6 cores [were too few](separate-machines.md#the-first-evening) once, so these have 8, and one more holds a bucket.

[The performance page](../docs/design/performance.md#the-bad-night) has the commands, and [later runs](#again-with-the-records-kept). Here each audience had one run with an archive and one without, so a zone's rows cover two. The hosts withheld 1 to 45%. In the first run the machines were 36 to 70% busy, with what their hosts withheld, and in all four the generators ran 23 to 56 ms late at p99.

| fault | audience | 503s to watchers | stalls, % | newcomers refused, % | admitted starts in time, % |
|---|---|---|---|---|---|
| *goal for a zone* | | 0 | < 0.1 | ≤ 1 | 99 |
| A zone falls silent. | standard | 0 | 0.001 | 0 and 0.4 | 99.7 at least |
| | televisions | 0 | 0 | 0.3 and 0.4 | 99.3 at least |
| A zone dies. | standard | 0 | 0.001 | 0.6 and **1.9** | 100 |
| | televisions | 0 | 0 | 0.2 and 0.6 | 100 |
| It wakes, or starts again. | both | 0 | 0 | 0 | 99.0 at least |
| *goal for half, with an archive* | | 0 | < 0.2, or 0.5 with pauses | ≤ 3 | 99 |
| 99 nodes die. | standard | 0 | 0.007 | **3.4** | **98.3** |
| | televisions | 0 | 0.04 | **6.1** | 99.1 |
| Two survivors then keep pausing. | standard | 0 | 0.05 | **3.5** | **98.2** |
| | televisions | 0 | **0.84** | **7.3** | 99.1 |
| *goal with no archive* | | 0 | | | |
| 99 nodes die. | standard | **13** | 7.7 | 41 | 93 |
| | televisions | **22** | 5.0 | 37 | 94 |
| Two survivors then keep pausing. | standard | **3** | 38 | 66 | 88 |
| | televisions | **6** | 33 | 49 | 90 |

P1, P2 and P4 held in all four runs, and P5 in both with an archive. **P3 was broken in each:** 112 and 164 times with an archive, and 528 and 1,070 times without, in 48,000 to 69,000 starts and seeks. A zone's return set off at most 10 repairs. Without an archive, viewers gave up 10,034 and 8,256 requests after 40 s.

- **A zone's loss refuses newcomers because slots are short.** The suspect was a new coordinator that knows too little. But the refusals began 4 s after the loss, when admission stops counting on the absent slots. Viewers wanted 1,680 slots then, and 1,300 were left. With 1,400 left for 1,590, as when the smaller zone fell silent, nobody was refused. The scenario had been thought to load the cluster by 40%. It was left as it is.
- **No watcher got 503 as a zone started again,** here or in a run of 30 nodes. Nor did one in another run of the earlier build, so the first runs' cause is still unknown. It may have been [the refusal of doubtful newcomers](who-is-watching.md#the-problem), while the starting nodes took the coordinator's CPU. `wick bench` now prints the cause of such a 503. A node that is starting does refuse requests after 2.5 s, but those were probably the bench's steering polls, which ignore its balancer.
- **After the loss of half, with no archive, the survivors made 330 to 400 lost segments again a second.** A quarter of 25,000 viewers need about 1,500. A new coordinator was in office in about a second.
- **Every 503 to a watcher then came after 30 s or more,** from [a flaw in the new hold for a slot](who-is-watching.md#a-wait-for-a-slot).
- **Two pausing survivors stopped dispatch for up to 15 s, and for 31 s in the run with televisions.** There, a jury also removed a coordinator that answered late, and the election took 6.4 s. Repair went on at about 700 segments a second meanwhile. Whether it should yield more was not tried.

The first run with an archive never began. One SeaweedFS server took about 1,500 objects a second, and the warming missed its time.

### With an archive
Two more runs had a fold of 150 titles, which took 200 s to save and upload. A smaller fold lets more viewers share what a node has fetched, so the bucket's load is too low.

- **200 voters keep P5 through the loss of 99.** No watcher had an error, also with two of the 101 pausing, and dispatch stopped for 3.5 s at most. Viewers got 14,000 and 32,000 replies unsaved. So the long gaps above needed the flood of lost segments too.
- **Too many newcomers are refused.** Viewers of unsaved titles alone need about 1,600 slots, and 1,010 are left.
- **Televisions stalled for 0.84% while two survivors paused.** That run encoded 9,400 segments again in the last two faults, and made 18,600 repairs. The other encoded 1,300, and made 24. So its bucket may have been too slow, or behind with its uploads. That was not traced.

## Again, with the records kept
Two questions need the same twenty machines for each run, and one for a bucket:

1. **Does the final build give watchers no 503 when 99 nodes die with no archive?** Its fix had been tried only on 39 nodes.
2. **Where did the starts that broke P3 spend their time:** in wick, in the generator, or on a machine with no CPU? This time each machine keeps its record, its nodes' logs, and ten readings a second of its CPU.

The answer to the second raised a third: **do players that say when they start get their refusal in time after that loss?** Without CMCD, 553 seeks and resumes were held for over 3 s. One more run with `--cmcd` needs the same twenty machines.
Beside it runs one without CMCD, since several fixes to a start's deadline have been made meanwhile: **do they change the count of late starts?**

[The performance page](../docs/design/performance.md#the-bad-night) has all six runs. They ran in pairs, on forty machines, and the generators were 49 to 94 ms late at p99.

- **No watcher got 503 in any of them,** against 16 and 28 before. But the wait is no shorter: with no archive, viewers still gave up 8,300 to 9,700 requests. So that goal is met in name only.
- **The televisions' stalls with an archive fell from 0.84% to 0.08%,** and nobody knows why. That run again encoded more than the standard one: 3,300 segments in the last two faults, against 490.
- **The bucket was nearly full then.** Its machine was half busy until the loss, and 75 to 81% after it. Nodes read 25 to 30 MB a second from it, at 0.2% of real sizes.
- **With no archive, two pausing survivors still stopped dispatch for 21 to 32 s** in three runs, and for 4.5 s in the one with CMCD. With an archive, the longest gap was 2.1 s.
- **Juries removed six coordinators that answered late,** three of them within 5 s of a zone's waking. No watcher had an error then.

### Where the late starts spent their time
Each late start's requests were matched with the nodes' access logs, and with `/proc/stat` on the machines of its generator and of the node that it waited for longest. The first suspect was a flaw in how nodes keep a start's deadline.

With an archive, and before the loss of half without one, 436 starts were late in the six runs. All but one were warm, and 236 came during the ramp.

| starts | on one of the two machines, just then |
|---|---|
| 347 | The host withheld 40% of the time or more. Any one machine was in that state for 8 to 12% of the time. |
| 70 | It was under 20% idle, within 3 s of the frozen zone's waking. That zone's machines run generators too. |
| 9 | It was under 20% idle at another time. |
| 10 | Neither. Six were just short of those marks, and four were not traced. |

In 317, the slowest request spent most of its time outside the node's handler. So these are most likely the machines' fault. Only a run on hosts that withhold nothing, with generators of their own, would prove it.

After the loss of half with no archive, it is wick that is late, on machines that are half idle:

| late starts and seeks | standard | televisions | standard, later build | the same with CMCD |
|---|---|---|---|---|
| A node held it for over 3 s, and up to 40: a seek to a lost segment | 342 | 187 | 326 | 0 |
| the same: a resume there | 89 | 40 | 74 | 0 |
| the same: a seek to a segment that was never saved | 122 | 50 | 127 | 0 |
| Each node refused it in time, but the viewer went on to others. | 161 | 81 | 142 | 368 |
| It was warm, was encoded again, and took 1 to 3 s. | 264 | 167 | 295 | 269 |

`wick check` counts some of these under P5, where an admitted viewer was refused by three nodes.

- **CMCD ends the long holds.** In a saved title, every seek lands just after a saved segment, so it [may be a viewer who plays on](who-is-watching.md#what-no-system-can-tell). The third row is probably the rule that takes an old ticket for a watcher's while commits are late.
- **The fixes to a start's deadline changed little here:** 964 against 978, in one run each. These starts lack slots, or are never taken for starts.
- **A segment that is encoded again waits for its commit,** though its hash is known. That took 0.2 s at the median, beside 0.5 s in the queue and 0.6 s to encode. Without it, 56 of the 264 would have been in time. It was not tried.
