# The big night on separate machines

## The questions
1. **Do shares carry a million viewers, 90,000 of them cold, where one queue does not?** On 32 cores the load and the voters [filled the machine](shares.md#the-big-night-does-not-fit-one-machine). The fleet wants 19 shares, so the smallest cluster has 23 voters of 4 cores, which leaves two to kill, and six machines of 8 cores for the load.
2. **Can a share lease each segment by itself,** so that run extensions can go?
3. **Do whole nodes, with HTTP, copies and tickets, pass the 120,000 viewers** at which [coordinators fell in turn](separate-machines.md#64-members-and-1000-workers)?

Every figure here is **emulated**: encodes take their time at the prices of 1080p masters, and burn almost nothing. The virtual machines' hosts withheld 0 to 50% of their time, and stopped some for up to 15 s, so even a calm run has faults.

## First, the same load on both sides
`bench/leader -viewers 45000 -workers 1000 -cold 1 -voters 5 -threads 8` fits 32 cores. These are three runs each, in turn.

| 45,000 cold viewers | one queue | five shares |
|---|---|---|
| the busiest queue | 46 to 48% | 12 to 14% |
| cores: the coordinator; all voters; the load | 2.5 to 2.6; 3.7 to 4.3; 5.7 to 6.5 | 2.2 to 2.4; 7.6 to 8.5; 8.7 to 9.6 |
| cold p99 | 0.69 s | 0.67 to 0.68 s |
| refusals, 503s and stalls | none | none |

So shares serve viewers as well, and cost 60% more CPU in all. The profiles put most of that in packets: each origin writes to five deputies, and each deputy commits by itself. That is what filled the one machine. The origins' tables, which were suspected, took 6 to 8% of the load either way.

## The log collapsed, and not the queues
On separate machines the million ran at once: 52,000 saves a second, the busiest of 20 queues at 15%, and a cold p99 of 0.8 to 0.9 s. Then a host stopped, there was an election, and 26 more followed in 80 s. Nothing was saved, and watchers got 105,000 errors in 40 s.

Each new leader fell silent 0.6 to 1.2 s after it took office. Its profile showed why:

1. **Every deputy sent its whole backlog at once.** Each batch took a connection of its own, so handshakes were 15% of the leader's time, and the rest went on sending megabytes to every follower. Its heartbeats waited behind them. The longer the storm, the larger the backlog.
2. **Each batch went twice.** It was first sent under the old epoch, stored by all, and refused.
3. **With those mended, the log filled with repeats.** A viewer whose segment's claim was waiting opened a job, so the worker claimed it again, or after 6 s encoded it again. A repeat also costs more to apply, since its record is read from the store.
4. **Nothing refused newcomers,** since admission knew of slots and of the queue's lag, but not of the log.
5. **One share changed hands 13 times in 11 s,** between two members whose ledgers trailed. A deputy that was behind fell silent on purpose, and the last one to fail was the only member free.

| rule | where |
|---|---|
| A deputy has at most four batches on their way, and all deputies' together are 3 MB. None goes to a leader that must refuse it. | queue/window.go |
| A segment whose claim waits is not made or claimed again. | `awaitExtensionClaim` |
| When full batches have waited for 2 s without a break, the share refuses new viewers of unsaved segments. | `logIsFull` |
| A deputy that is behind says so, and keeps its share unless another member would do better. | `successor` |

The runs below had 23 voters of 4 cores. The coordinator was killed, and 25 s later whoever led was frozen for 1 s in every 5, eight times. Each row is one run, and each cell has the first 25 s of the freezes, and then the next 25. Viewers need about 50,000 saves a second.

| | saves a second | epoch at the end | 503s to watchers | stalls, % | cold p99 on the worst machine, s |
|---|---|---|---|---|---|
| before | 763; 1,642 | 24 | 1,500; 284,683 | 1.6; over 100 | 31; 54 |
| with the first rule | 36,355; 42,660 | 14 | 30; 77 | 0.24; 1.1 | 12; 15 |
| with all four | 50,224; 47,406 | 14 | 171; 3 | 0.03; 0.01 | 19; 3.8 |

Stalls are counted against the length of what was fetched, so they can pass 100%. Just before the last row's freezes, a machine of the load stood still for 7 s. The last three rules were not measured one by one.

## With all four rules
[Performance](../docs/design/performance.md#where-the-design-ends) has the runs that followed, on machines of 8 cores. They also have a fifth change, which was not measured alone: a batch that waits for its deputy's own ledger no longer counts among the four. Of 36 machines, the six whose hosts had withheld most in a trial of 8 s were left out.

The calm, the premiere and the flood are from one run, and the other faults from another. In that one a machine of the load began late, and seated its viewers almost at once. Its premiere then had 0.7% refused and a cold p99 of 1.3 to 2.3 s. On one machine, with 27,000 cold viewers, the premiere had 0.2% refused.

- **The premiere's refusals and its slow seeks were not traced.** One title has only its share's slots, of which 85% were booked, and that is the likely cause.
- **A share still went round for some seconds during the import,** between two members that never spoke as its deputy. Their ledgers probably trailed too far to show them the table. The benchmark's voters call themselves fit whatever their lag.
- **The flood says little.** It kept its coordinator, but the load's own machines stood still, and no refusal was for a full log. That rule did act on whole nodes.

## Whole nodes
The first run had 32 members of 8 cores, 800 workers of 128 slots on eight machines, and ten machines for `wick bench` and `bench/cached`. The audience rose towards 120,000 viewers and 880,000 cached ones in 150 s.

It was calm up to 64,000 and 470,000, at 24,000 saves a second, with the busiest queue at 21% and commits of 20 ms. Then the workers' machines were full: an emulated segment costs them 2.8 ms, which was not expected. Copies then took seconds, members ran out of their 20,000 open files, and viewers stalled for 10% of the run. There were six elections in 130 s, one of them by a kill. So wick refuses newcomers too late when it is the machines' CPU that runs out, and not their slots.

The second run had 56 members and eighteen machines for 720 workers. [Performance](../docs/design/performance.md#where-the-design-ends) has its figures. It reached 120,000 viewers and 880,000 cached ones under its first coordinator, but saves stayed near 30,000 a second from 96,000 viewers on, and starts grew late. Newcomers were refused for a full log only after the kill, 13,000 of them in a minute. Of 2,870 replies of 503 to those watching, 2,681 were to seeks.

```sh
wick init m1 … m56 --public --burn 0.00002 --bytes-scale 0.001 \
  --prices 360p=2.13,480p=2.15,720p=2.6,1080p=3.5,lite=1.23,audio=0.03,lead-in=0.7,scatter=0.2
wick node --slots 8 --prewarm off --cold-per-address 1000000 --cold-per-title 100000 …   # on each member
wick work --slots 128 …                                                                  # 40 on each of 18 machines
wick bench --viewers 120000 --deep 0 --ticketless 0 --rise 150s --ramp 0s --duration 230s --shard I/10 …
go run ./bench/cached -viewers 88000 -ramp 150s -duration 230s -titles WARMED -servers …  # beside each shard
```

Neither run's records went through `wick check`, and neither had a premiere. [A smaller run](#were-any-bytes-wrong) was checked later.

## Where the time goes
This is the second run of whole nodes, with its kill. The steps are the typical cold start / the slowest 1%, in ms, on the median of ten generators. They are ranked alone, and don't add up.

| | limit | playlists | queue | encode | two copies | commit | fetch | other | in all |
|---|---|---|---|---|---|---|---|---|---|
| typical | about 490 | 26 | 9 | 470 | 25 | 63 | 0 | 30 | 810 |
| the slowest 1% | | 2,900 | 520 | 945 | 3,700 | 6,950 | 75 | 5,100 | 10,250 |

The limit is the encode, with about 20 ms for two syncs and six round trips. So a typical start is within twice the limit, and the tail is not. The p99 of admitted cold starts was 10 s on half of the generators, 30 s on nine, and 34 s on the last. The last four spent 14 to 26 s on playlists, which points at their own machines, some of whose hosts withheld a quarter of their time.

| at the peak, before the kill | user | kernel | waiting for the disk | withheld by the host | idle |
|---|---|---|---|---|---|
| a typical member's machine | 29% | 29% | 7% | 12%, and up to 54% | 21% |
| a typical machine of workers | 45% | 28% | 0 | 9%, and up to 44% | 17% |

The kernel's part includes the network, whose bytes were not counted. These are shares of wick's own CPU time:

| | a whole member, 3.5 cores | a deputy in `bench/leader`, 1.6 cores | its coordinator, 1.6 cores |
|---|---|---|---|
| storing and fetching copies | 21% | | |
| answering viewers; of that, polls | 15%; 2% | | |
| applying the log; compacting the ledger | 7%; 5% | 26%; 17% | 21%; 14% |
| the garbage collector | 8% | 11% | 27% |
| the queue | 3%, over deputies and others | 7% | none |

- **The queue is no longer where the time goes.** Without copies, the ledger is the largest part on every member, and it grows with the whole cluster's saves. Its one applying goroutine would be full at 125,000 to 210,000 a second, by the machine.
- **With copies, machines were busy,** and the slowest starts waited for the slowest machines' copies and commits. Why a commit took 7 s at p99, while the leader's took 50 ms on average before the kill, was not traced. Much of that tail came after the kill.
- **What stands in the way** is that admission sees slots, the queue and the log, but not how long copies take.

## Run extensions stay
With a job for each segment, shares do carry the same load. These are three runs each on 32 cores, with 27,000 cold viewers and 273,000 cached ones, in six shares of 5,800 slots.

| | extensions | a job for each segment |
|---|---|---|
| the busiest queue | 7 to 8% | 18 to 19% |
| cores: the busiest deputy; the origins and workers | 0.8 to 0.9; 4.9 to 5.5 | 1.3 to 1.4; 7.0 to 7.5 |
| cold p99 | 0.67 s | 0.66 s |

But such a queue is full at about 25,000 cold viewers, and one with extensions at 90,000. There are two times when one queue has far more than a share's load:

- **During the upgrade from cluster version 9,** no table can be written, so the coordinator carries the whole fleet. Without extensions, an audience that the last release carried would swamp the first upgraded coordinator.
- **With few members.** Three members and a thousand workers have three shares.

The first ends with the next release, and the second needs members that can run several queues. Then extensions can go. In an earlier simulation they cost 2 points of bitrate on a full cluster.

## Wrong guesses
- **That the benchmark's leader should copy the log to every origin.** A real one relays a fast log, so the copies were 15 times its real traffic. They made the first collapse worse, but it came without them too. They are gone, and the figures of the first table still have them.
- **That requests which no CDN absorbs would need to be cheaper.** A viewer's playlist takes about 90 µs to write and compress, and a poll far less. For a million viewers that is under one core for playlists in the whole cluster. In the members' profiles, polls were 2% and copies 18%. A compressed body shared by all viewers of a track was not built.
- **That a watcher's error in a share without workers was the simulation's fault.** The referee excused it. A new deputy's own slots first finish another share's work, and meanwhile its queue said that no node has the encoder. It now waits for them, and the excuse is only for starts that are held up.

## Were any bytes wrong?
**The generators of the second run of whole nodes counted at least 57 replies as "wrong or withheld", and no record was kept. Were any of them wrong?** That count includes a segment that was refused or never came, so they may all have been 503s. The overload needs members, workers and generators on machines of their own, and several shares. A quarter of that run should do: 12 members, five machines of workers and three generators, all of 8 cores.

It ran once, at commit 54564189, with the commands [above](#whole-nodes). It had 200 workers in five shares, 200,000 titles, and `--viewers 36000 --fold 10 --head 120` in three shards, each beside 88,000 cached viewers. The coordinator was killed at 196 s. Each shard's record was audited against the running cluster, and then all three were checked together.

**The overload came back, and no byte was wrong.** From about 24,000 viewers on, saves stayed under 9,000 a second, and the cold p50 rose from 0.5 s to 7 s. The generators counted 188 replies as "wrong or withheld". Every one was a segment that a viewer gave up after 40 s, so the guess of plain 503s was not quite right either.

| promise | verdict |
|---|---|
| P1 and P2 | Held for 1,388,294 distinct segments. The audits looked up 60,000 in the ledger, and fetched 6,000 again. 293 replies were unsaved, all within the rule. |
| P3 | **Broken 7,615 times,** in 65,407 starts and seeks. |
| P4 | Held. A jury removed the first coordinator at 43 s for answering late, and the kill caused the only other election. |
| P5 | **Broken 1,294 times.** Viewers stalled for 3.8% of their time. 146 requests of watchers got 503 after 30 s, and 2,467 on seeks. |

That makes the same cause likely for the first 57, but can't prove it.

- **Admission refused four newcomers in the whole run.** Viewers needed at most about 60% of the slots, and the log kept up. At p99, a start waited 7.3 s for its copies and 0.7 s for its commit.
- **No machine was quite full on average.** From 110 to 190 s, members were 13 to 30% idle and the workers' machines 20 to 27%. On the latter, some thread waited for a core for two thirds of the time. One member's host withheld half of its time.
- **Some of the longest waits were encodes,** such as 26 s for a 360p segment that is priced at 2 s, and queues took workers out of service for falling behind 31 times. Why single encodes starved was not traced.
