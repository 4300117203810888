# The independent check

This is an independent check by a model that wrote none of wick's code. It worked from the promises, the
design and the docs, and read the code only to explain a breach or to review the checker's change below.

## Method
[`test/witness`](../test/witness/README.md) lists 23 promises and how each is checked. Its client and
checker share no code with `wick bench` or `wick check`. Each promise has spoiled records that the
checker must reject under that promise alone. Three choices set it apart:

| choice | why |
|---|---|
| No load balancer and no retries. | A viewer who moves hides what the first node did. |
| Partitions are measured by UDP echoes between the machines. | `/readyz` is the word of the system under test. |
| It searches the disks for each saved segment's bytes. | The encoder is deterministic, so a re-encode hides a lost copy from every client. |

## Separate machines
Commit d965ecb ran as 15 nodes of 64 slots on five 4-core VMs, emulated with `--burn 0.002
--bytes-scale 0.03` and prewarm off. At that scale 1080p copies are files and the rest go in packs.
A sixth VM ran the witness at 12 new viewers a second, and `wick bench` with about 200 viewers: a
tenth of the slots. The VMs' traffic is tunnelled and their speeds vary. It was one run of 19 minutes.

| fault | how |
|---|---|
| power loss, with unsynced writes dropped | Two machines at once, then all five, twice, amid saves. The disks were searched before the restart. An unsynced control file came back empty. |
| partitions | Two machines from three: twice both ways, three times one way. |
| no majority | Three sides, both ways and one way; three machines paused. |
| slow disks | One machine at 20 operations a second, two at 100, all at 1,000. |
| clock jumps | Two machines an hour ahead and three 400 days behind, with a power loss meanwhile. |
| a destroyed machine | Replaced by an empty one after 38 s. |
| 10 minutes of random faults | 49 in all: power losses, wiped machines, pauses, partitions, three disks at 100 operations a second, packet loss, clock jumps. Seven were *partial* partitions: two pairs of machines lost each other, and the fifth reached both. |

| promise | cases | broken |
|---|---|---|
| P1: the same bytes; never unsaved again; two holders | 105,363; 45,202; 45,446 | 0 |
| P1: on two hosts' disks, after three power losses and at the end | 16,982 | 0 |
| P1: served identically in the final audit | 14,461 | 0 |
| P2: fixed playlists; whole replies; the right segment; no stale 404 | 241,093; 59,917; 165,280; 269,621 | 0 |
| P3: cold in 3 s (median 256 ms, p99 803 ms, longest 2,860 ms) | 13,664 | 0 |
| P3: warm in 1 s (median 10 ms, p99 49 ms, longest 2,325 ms) | 17,612 | **2** |
| P3: saved with no holder in reach, in 3 s | 232 | 0, but **17** took over 1 s |
| P3: refusals in 3 s with a hint (longest 2,784 ms); serving without a majority | 5,588; 214 | 0 |
| P4: one coordinator an epoch, over 29 epochs; fencing | 99,926; 50,647 | 0 |
| P4: a connected majority went at most 1.5 s without a save | 2,187 | 0 |
| P5: playback is never dropped | 207,770 | **188** |
| `X-Wick-Start` is `warm` for a saved segment | 37,634 | **59** |
| `Cache-Control`; `Range`, `HEAD` and 304; `/readyz`; the token | 217,576; 11,976; 7,255; 601 | 0 |

A node that came back was ready within 1.2 s. Slow disks on a minority hardly showed. With three of
five slow, the median cold start went from 252 ms to between 400 and 442 ms.

## What it found
**A partial partition broke P3 and P5.** All 188 refusals and both late warm starts fell in the four
partial partitions in which the coordinator was not on the machine that saw both sides. It kept its
majority, so nothing deposed it. The six nodes across the cut each reached 9 of 15, yet answered 503
for as long as it lasted. In one of the other three, `wick check` saw a cold start of 3.6 s. No wrong
byte was served.

wick gained two remedies: the leader hands over to a follower that reaches more nodes (426a236), and
a silent link is tunnelled through a third node (a7ae69d). [The second run](#the-second-run) tried both.
The test rig's relays accept connections, so they start no tunnel. With the hand-over alone, on one machine
(`go test ./test/witness -run Cluster -args -partial`), no node with a majority refused a viewer, but
two of four runs at 8114779 still broke a promise:

| breach | explanation |
|---|---|
| A saved start took 1.7 s, and in an earlier run 3.3 s. | It waited for holders across the cut, and was encoded again. |
| Two segments were called cold, about 2 ms after another node had served them. | The node was across the cut. |
| One refusal took 3.13 s. | The majority was paused as the request arrived. The origin looked only once, at 2.75 s, for a lost coordinator. This needs no partition. |
| Without a majority, one saved segment was refused although a holder seemed to be in reach. | Not explained. The holders may have changed during the cut, unseen by the witness. |

**A node that was catching up called saved segments cold.** Its own ledger lacked the record, and the
coordinator never answered "warm" to a repeated demand. On one machine, 5 of 9,358 labels were wrong;
after a20c223, none of 7,044 under the same kinds of fault.

**The 1 s does not hold for a saved segment with no holder in reach.** The docs say so, and give it
3 s. It is still a retreat from P3 as first stated: the 17 such starts took up to 2.8 s.

## The second run
Commit a22fef2, with the remedies, ran for 12 minutes in the same way: seven partial partitions, a
shorter list of the directed faults with a wiped machine for the destroyed one, and 33 random faults,
three of them partial partitions.

| promise | cases | broken |
|---|---|---|
| P1: the same bytes; on two hosts' disks; the final audit | 69,203; 14,194; 9,586 | 0 |
| the rest of P1, and all of P2 and P4, over 33 epochs | | 0 |
| P3: cold in 3 s (median 255 ms, p99 1,357 ms, longest 4,126 ms) | 9,012 | **4** |
| P3: warm in 1 s (median 7 ms, p99 80 ms, longest 2,840 ms) | 11,342 | **16** |
| P3: saved with no holder in reach, in 3 s | 130 | 0, but **9** took over 1 s |
| P3: refusals in 3 s with a hint (longest 2,864 ms) | 4,425 | 0 |
| P5: playback is never dropped | 135,508 | **23** |
| `X-Wick-Start` is `warm` for a saved segment | 24,584 | **6**, all in partial partitions |

`wick check` passed this run, with notes on four late starts. The breaches are of two kinds, and both
were open when it ended:

| when | refused | late | explanation |
|---|---|---|---|
| The first 2.6 s of a partial partition | 5 | 14 | Noticing the dead link and going round it takes about as long as a request is held. After that nothing broke, even in a cut of 45 s. |
| A second fault, within 5 s of a partition's end | 18 | 6 | **A regression.** A tunnel outlives its partition by 20 to 40 s, so links between healthy nodes fail with the go-between. |

The logs showed tunnels opening in the instant of a heal, when the direct dial was already lost. The
next cut took their go-betweens, and the election took 1.9 s, against 0.4 s for the one before. The same
sequence of cuts broke nothing in the first run. In the worst case the machine that had been the bridge
was paused, and one healthy node refused for the whole 8 s. The other cases are put down to tunnels by
their timing alone.

## The third run
A tunnel now looks for the direct link two to four times a second, and ends when it answers. The
same witness then ran on the same machines for 4.5 minutes, started by the author of that change.
There were 21 faults, 3 to 8 s apart: nine partitions like those that had broken, four partial ones
each followed by a pause or power loss of its bridge, a lost majority, and power losses of two
machines, of all five, and of one with its disk wiped. The disks were not inspected this time.

| promise | cases | broken |
|---|---|---|
| P1, P2 and P4, over 23 epochs; the final audit | 3,363 audited | 0 |
| P5: playback is never dropped | 46,426 | 0 |
| P3: cold in 3 s (longest 2,287 ms) | 3,006 | 0 |
| P3: warm in 1 s | 3,886 | **1**, of 1,272 ms |
| P3: saved with no holder in reach, in 3 s | 46 | 0, but **3** took over 1 s |
| a saved segment is served with no majority | 283 | **1** |
| `X-Wick-Start` is `warm` for a saved segment | 8,908 | **5** |

The regression is gone. The late warm start and the five labels were all at the first instant of a
partial partition, for segments first served at most 230 ms earlier, which the node had not heard of.
The refused segment may be the same thing; that was not traced. The run is too short to show that the
onset of a partial partition no longer refuses anyone.

## One machine
Seven nodes ran with both clients, through random kills, pauses, and wiped and old folders, of a
minority or a majority: 28 faults at 269795a and 21 at a9703df. Only the label above broke.
`go test ./test/witness` holds a shorter run.

## The two checkers, compared
`wick check` passed the directed faults. It raised two alarms that this check judges false:

| alarm | explanation |
|---|---|
| P4, 7 times in the random faults: 4 segments "recorded under" an old epoch | It infers "unsaved" from `X-Wick-Start: cold`. All four were asked for while every machine was down, and restarted nodes gave wrong labels. The witness infers it from the segment API, and found no such case. It had not asked for these four. |
| P3, twice on one machine | Six of seven nodes were paused for 2.3 s, which is too short for it to see an outage. |

It also excuses more. In that run it inferred 81 s without a majority where the witness measured 45 s.

The commit "Time a start from its arrival at a node that is up" made `wick check` less strict. Not
charging time spent on a dead node is fair. But it also excuses a connected node that turns unready,
with no cap on the total, and it gives 3 s to any saved start that shows an encode, without checking
that the holders were out of reach. `wick check --strict`, added afterwards, excuses neither.

## The witness's own mistakes
- Its first run blamed wick for 99 wrong `Range` replies. It had asked for the next segment by a race of its own.
- It called 7 starts late that were saved only while their playlists loaded, and so were cold. It now overrules a `warm` label where another request proves that. The table is by the corrected rule.

## Not covered
Real encodes, prewarm, overload, and more than 15 nodes. The stand-in encoder always makes the same
bytes, so fencing was judged by the epochs on record, and not by a race between two bodies.

## The check of the second release
Another model that wrote none of wick's code repeated the check, with what the first had not covered.

### Three excuses removed
| the checker used to | now |
|---|---|
| believe `X-Wick-Start: cold` for a segment that it had never seen | A start that lasts 50 ms has its segment looked up, and gets 3 s only if the answer is "unsaved". Otherwise it has 1 s from when the segment was first seen saved. A slow start that passes that is reported as undecided. |
| give a saved segment 3 s if `Server-Timing` showed an encode | A saved segment has 1 s. |
| accept a short ladder from a cluster with room | That is a breach, unless whoever made the run stated that slots were short. |

With prewarm on, no outside observer can know when a segment was saved, so the lookup is still wick's word. But it
is given before the start is late, and a false "unsaved" breaks P1 whenever any viewer has had the segment. A lookup
before the request would be better evidence, but would lengthen the start that it measures. An undecided start does not
fail the run, because a cluster without a majority answers no lookup: `test/faults` had 14 in one run.

### Method
Five VMs of 8 cores ran one node of 8 slots each, at full CPU cost and bitrate, with 8 GiB disks and tunnelled
traffic. Another ran the witness at 4 new viewers a second, and `wick bench --viewers 15 --session 40s --players
mixed` on 300 stand-in titles. Together they used about half of the slots. Every fourth title of the witness was
an 80 s camera clip in 1080p, each with its own crop and volume so that no two share a segment. The archive
was SeaweedFS. A file of 4 to 4.6 GiB on each disk forced evictions.

Each run began on 0.1, with real titles that its ffmpeg made, and was upgraded by `wick restart` with viewers watching.
Runs 1 and 3 had a partition, a pause and a power loss while the releases were mixed. Prewarm was paused until the upgrade ended.
The faults were kills, wiped folders, pauses of the coordinator for up to 30 s, pauses and power losses of one or two
machines, power losses of all five, partitions (whole, one way, partial and three-sided), disks at 15 to 1,000
operations a second, and a bucket frozen for 20 s. The disks and the bucket were searched after a power loss of all five,
before any restart on that disk, and again at the end. The flood was `wick bench --viewers 220 --zipf 0.6 --rise 20s
--duration 70s`, with the coordinator paused in it.

| | run 1, 2a6926d | run 2, df882b6 | run 3, 1d48a84 |
|---|---|---|---|
| minutes; faults; epochs | 17; 47; 20 | 8; 16; 10 | 15; 42; 18 |
| P1: same bytes; on two disks or in the bucket; audit | 33,183; 4,951; 3,683 | 14,586; 2,458; 1,564 | 29,363; 4,507; 3,208 |
| checks of withdrawals; deletions; revisions | 1,780; 4,102; 5,951 | 771; 1,928; 2,655 | 1,590; 3,536; 5,362 |
| breaches of those, and of the rest of P1, P2 and P4 | 0 | 0 | 0 |
| late cold starts, by the witness | **1** of 2,613 | **1** of 1,103 | 0 of 2,238 |
| late warm starts, by the witness | **3** of 7,454 | **3** of 3,307 | **1** of 6,733 |
| late starts of the steady `wick bench` | 0 of 540; 13 undecided | **1** of 279; 1 undecided | **1** of 538; 2 undecided |
| late starts of the flood's | **3** of 630 | **5** of 604 | 0 of 649 |
| the flood's offered load; its stalls | 319%; **1.1%** | 324%; **4.2%** | 370%; **4.9%** |
| refusals with a majority, outside the flood | 0 | 0 | **4** |
| short ladders outside the flood | 0 | **1** | **66** |
| a saved segment called cold | 0 | **1** | 0 |

### The breaches
| run | breach | what is known |
|---|---|---|
| 1 | A viewer who resumed in mid-title waited 3.3 s, with two nodes cut off. | It queued for 2.98 s while the live slots were about 60% busy. It seems to have ranked as playback until it was rescued. That was not proven, and did not recur. |
| 1, 2 | Cold starts and seeks took 3.0 to 5.4 s in the flood. | In run 2, four viewers waited 0.65 to 1.9 s at `master.m3u8`, and then 1.1 to 2.1 s in the queue. Admission changed after each run, and run 3 had none. Its flood stalled more, and whether that is the price was not tested. |
| 1, 2 | Warm starts took 1.2 to 1.6 s with both holders out of reach. | All three were real titles of 0.1, whose encode alone took over 1 s. With two copies, wick can't keep this promise for such a title. |
| 2, 3 | Archived segments took 1.07 and 1.15 s. | The origin gave the bucket 250 ms, and then encoded for 0.8 s. In run 2 the bucket was frozen. In run 3 it was not, and the slots were flooded. |
| 1 | Warm starts took 1.02 and 1.05 s. | Not traced. The recorder's machine also held the bucket in that run, and twice got no answer to `/readyz` in 1 s. Neither recurred with the bucket on its own machine. |
| 3 | A cold start ended 3.3 s after the majority was back from a power loss of all five. | Its encode, a stand-in at 720p, took 3.1 s. Not traced further. |
| 3 | Four new viewers were refused within a second, with two nodes cut off. | The coordinator still ran 0.1, which has no short ladders. |
| 2, 3 | Short ladders were given outside the flood, all for real titles. | In run 3, six came while viewers used 9 to 27 of the 40 slots. The other 60 came in the audit, which opens titles as fast as eight clients can and then fetches only saved segments. |
| 2 | A node called a saved segment cold. | It had just restarted, and was not yet ready. |

Run 1's logs also showed that prewarm went on encoding deleted titles for up to 33 s, and took each failed save for a full
disk. The later runs logged no such failure.

### The checkers' own mistakes
- The witness blamed wick for four 404s that came 30 ms before a title's end date. The recorder's clock was 45 to 65 ms
  behind the nodes', which would explain them, and perhaps the 17 times that one shard of `wick check` heard "unsaved" after
  another was served. Both checks allowed 100 ms for a while. That would hide a real fault as short, so they are exact
  again, and a run on several machines needs clocks that agree.
- It blamed a node for being ready while it reached the majority only through one other. Such a node is up by
  the docs, so it now owes every promise. Run 1's column is by the corrected rules.

### Not covered
Sources in object storage, subtitles, signed URLs, a front, clock jumps, packet loss and more than five nodes. The
witness still counts a node as dead while it takes over 1 s to answer a probe. Every absence in runs 2 and 3 matched a fault or
a restart that was made.

## The check of takedowns and of the new scheduler
A third model that wrote none of the code checked builds from e1df323 to a9d2617, alone and mixed with 5efda83.

### Method
Everything ran as real processes on 8 shared cores of one machine, emulated with `--burn 0.002 --bytes-scale 0.01`. Its own
scripts played the operator: restarts on old and empty folders, recoveries, restores, interrupted rotations, racing imports,
edited masters, and a mock of S3. The witness watched five nodes, each in a network namespace, for three runs of 2.5 minutes.
They had 47 faults: kills, pauses, wiped folders, whole and one-way cuts, a paused majority and a kill of all five. Two runs
began on 5efda83 and were upgraded amid the faults. `wick bench` offered three nodes of 8 slots five times what they can encode.

| promise | cases | broken |
|---|---|---|
| P1: same bytes; on two disks; audit | 14,017; 1,545; 1,810 | 0 |
| P2: fixed playlists; whole replies | 36,280; 8,343 | 0 |
| P3: cold; warm; refusals | 1,262; 3,389; 1,114 | 0 |
| P4: epochs; fencing | 13,064; 7,529 | 0 |
| P5: never dropped; the whole ladder | 37,352; 9,531 | 0; **1**, in a cluster's first second |
| withdrawn; deleted | 91,151; 98,884 | 0 |
| down on a node that comes back | 27,127 | **10**, all on nodes of 5efda83 |
| starts in overload: new nodes; a new coordinator among old ones | 1,602; 866 | 0 |
| starts in overload: an old coordinator among new ones; old nodes alone | 1,623; 1,637 | **218**; **48** |

### What it found
| breach | state when the check ended |
|---|---|
| A later revision's `manifest.mpd` changed its text at the upgrade. The other 200s among 124 URLs did not. | Fixed in 6f4024a. |
| After the loss of every folder, a revoked signature played titles while the restore ran. | Fixed in a9d2617. |
| An old coordinator in overload had the late starts above, and refused 46 seeks. New origins tell it that every player without CMCD has 4 s of buffer. | They now tell it 20 s, which left 26 of 1,114 late. |
| While a source was silent, a seek without CMCD to just after a saved segment was refused after 30 s. 5efda83 took 2.6 s. | Open. |
| A new node on an old folder served a withdrawn title for a second, while its peers ran 5efda83 and had no leader yet. | Left, since only the old peers fail to say how far their logs go. With new peers, none of 3,227 requests was served. |

The witness also raised 16 false alarms, for connections that a node refused while it was being stopped.

### Not covered
Power cuts, a real bucket, a front, real encoding costs in overload, and more than five nodes. The masters of 9 GiB were mostly a sparse tail.
