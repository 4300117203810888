# Zones

**The problem.** wick knew hosts, but people plan for the loss of a zone. With three zones, a quarter to a third of all segments had both copies in one. So a zone's loss took up to a ninth of everything saved, which had to be encoded again on two thirds of the slots, for viewers who had booked none.

All figures below are from real nodes on simulated time, with the stand-in encoder. Each change was switched off by itself, by a patch that was not kept. The clusters are small, and nothing here has run on separate machines.

## Losing a zone
Nine nodes of one slot, in three zones, with 3,600 segments saved and 500 viewers on buffers of 8 s. The coordinator's zone is away for 45 s, and `--repair-grace` is 10 s. Each cell is one run with the zone killed, and one with its packets dropped.

| | encoded again | copies replaced | requests over 3 s | longest wait, s | stalls |
|---|---|---|---|---|---|
| neither | 227, 214 | 1,857, 1,816 | 29, 65 | 5.3, 9.5 | 1, 3 |
| copies in two zones | 0, 0 | 2,480, 2,436 | 0, 0 | 0.001, 1.8 | 0, 0 |
| repair waits for a zone | 170, 182 | 0, 0 | 48, 53 | 6.7, 7.5 | 2, 1 |
| **both** | 0, 0 | 0, 0 | 0, 0 | 0.001, 1.3 | 0, 0 |

With 1,920 segments and 120 viewers, four runs of each row encoded 159 to 170, none, 57 to 76 and none again, and nobody stalled. The stalls are few because the stand-in is cheap and many viewers share each segment. The encodes are the figure to go by.

Placement is the whole gain for viewers. Alone it makes repair larger, since every lost copy now has a partner to be copied from. Waiting alone is no help to viewers, and five were turned away in one such run. With both, the zone's return moved nothing.

**A wrong measurement.** The first runs without zoned placement lost no segment at all. One tie-break had stayed on: a save avoids a zone in which it already has an attempt under way. That was meant for hedges, and on a calm cluster it is enough to part the copies. The rest of the rule is for when nodes are slow or full.

## How a save finds two zones
| option | why or why not |
|---|---|
| Call the zone the host | A zone that is down would leave both copies free to share a machine. And a viewer's save would wait 2 s for a silent zone, as it does for the last other host. |
| One cost for each degree of closeness | A hedge would settle in its own zone whenever one node elsewhere was slow. |
| **The same search twice: for two zones, and then for two hosts** | The rules for hosts stay as they were. A viewer's save gives zones 500 ms, and repair parts what is left. |

A test draws layouts, dead nodes and a silent zone, and requires the widest separation that the answering nodes allow.

## Traffic between zones
Twelve nodes, and 50 viewers who go to any node. The cold run saved 60.7 MB, and the warm one served 750 segments. One run each.

| | cold: MB put across zones | MB put within one | reads across, of about 713 | encodes in the origin's zone | warm: reads across, of 750 |
|---|---|---|---|---|---|
| no zones | 44.3 | 16.2 | 38 | 32% | 402 |
| copies in two zones | 62.7 | 15.7 | 50 | 31% | 375 |
| and reads prefer their zone | 62.5 | 17.0 | 9 | 37% | 211 |
| and encodes do | 61.2 | 40.0 | 16 | 91% | |

Safety costs one crossing for each save, which is 60.7 MB here. Local reads halve the warm crossings, down to the third of segments that have no copy in a zone.

**Local encodes were expected to save traffic, and hardly do.** A member that encodes in another zone keeps one copy and sends the origin the other, which is already the one crossing. So they gain 2%, and add a transfer within the zone. Cold starts took 252 ms at the median in every row. They stay for workers, which hold no copy: by calculation one in a third zone crosses twice. That was not measured. The preference is only a lean, since a zone with more than its share of viewers must borrow slots.

## A zone's own front
A front that lists one zone's nodes hashes over those alone, so each zone has a ring of homes without any setting. A segment's home among all nodes is also its home in that zone, so one copy serves both kinds of front. Only teaching needed a change: the front says how many nodes it uses, and a node then names the home in the right ring. Listing the other zones as backups was rejected, since a zone's front fails with its zone.

## Repair
A zone gets 20 graces, so one flag still sets both. The longer grace belongs to each node that went down with its zone. Were it the zone's, the first node to return would end it, and all the others would count as gone at once. For the same reason no copy moves to another zone while one is half back: with two zones, its first node would be sent all that was saved meanwhile.

Of two holders in one zone, the sum of their ids says which moves. With the rule for hosts, where the lower id moves, a cluster that is given zones would empty its first nodes.

**Pausing while commits lag showed no gain for viewers here.** Four of nine nodes were killed, and one survivor was cut off for 2 s in every 4. Cold starts had a p90 of 2.2 s with and without the pause, on two seeds. Repair made 973 and 1,150 repairs with it, and 1,030 and 826 without. It did encode less again in that time: 74 and 73 segments, against 206 and 173. It is kept for large clusters, whose repairs run to millions of moves, and that is not measured.

## The leader's monitors
They were drawn from all voters, dead or alive, and an ousting needs three of five. With 7 of 15 nodes dead, a leader whose disk then turned slow lost office within 5 s in 16 of 30 seeds. Now the leader replaces a monitor that has been silent for 3 s, and it is 30 of 30. With 5 dead it was 30 of 30 either way.

Followers can't choose for themselves, since only the leader hears everybody. Letting the accused name its judges is safe only because an ousting takes far less than those 3 s.

## Where the zones are kept
They are in the membership, beside the host, so every node has them before it has a ledger. All hosts change in one entry, since a node that misses several changes of members copies the whole ledger. A backup has no members, so `wick zone set` also writes the operator's file, and a recovery takes them from the best ledger or from that file. That was not enough: see [below](#zones-that-went-back-with-the-ledgers).

Two bugs showed in the first whole test:

- A change of zones was refused as late if the membership was newer than the client's place. But a place names the last decision, and a change of members is none, so the second `wick zone set` always failed. It is now a switch in the ledger, like a drain.
- Just after a change, the status said that the cluster would survive, from counts that the nodes had made before it. Each count now carries a fingerprint of the zones that it went by.

## Zones that went back with the ledgers
Once `test/recovery` drew changes of zones too, 5 of 9 seeds ended with older zones than a disk or a restored backup knew of, or with none. Ledgers that return from snapshots need no recovery, so nothing read the operator's file. And a recovery preferred an old ledger's zones to the file's. With no zones, the status has no line about them, and saves put both copies in one. With old ones, it says that the cluster would survive.

| option | why not |
|---|---|
| Prefer the operator's file in a recovery. | It may be an old copy, and a return to snapshots reads no file. |
| Have the status compare the file with the cluster. | It only warns, and only those who give `--cluster`. |
| One setting with the whole layout. | A backup made between two `wick zone set` commands would take away the zones that the second gave, and the file still had. |

So each host's zone is a decision in the ledger, which disks and backups merge like a profile. The coordinator makes the membership follow within a second, as it does for a removal. All 9 seeds then pass. A decision names the host's newest node, so that it doesn't move a machine which later joins under the same name in another zone.

If every disk is lost, and a host changed its zone after the last backup, the restore brings the backup's zone back over the file's. That is a lost change like any other.

## With real video
Six nodes of one slot shared three cores, in three zones, and played 180p. One zone was off for 15 s. When it was killed, two trials had no stall and broke no promise, and a third at 165% of the slots did. When it was frozen, **all four trials broke P3,** with stalls of 2.1, 3.2, 3.6 and 30.4%. No saved segment was encoded again.

Some starts were late before the fault, so the cores may simply have been short. The longest, of 13.7 s, was a playlist at a live node that came just as the zone woke. The viewers used signed URLs, and `wick bench` asks any node that it believes to be up for a signature, with no second try. So that wait may be the bench's own. [Both guesses were right](bad-night.md#a-silent-zone-under-real-video).
