# Electing one of hundreds

## The problem
A cold start may take 3 s even while the coordinator dies, so the goal is a new leader in 1 s, or 2 s with 99 of 200 nodes dead. Then every survivor's vote is needed, and only the longest log can win.

## A line, and a hand-off
Followers give a leader up after 500 ms of silence. They then stand in a line that each can compute from the term, 30 ms apart. Whoever hears a candidate waits for it. A candidate that is refused for a short log hands its turn to the refuser.

`TestABareMajorityElectsALeader -voters 200 -seeds 80` runs the real code in simulated time, at up to 5 ms a hop, and kills the leader and 98 others under load. In half of the seeds the leader's last entry has reached only two survivors. The times run from the fault until the new leader has applied its first entry. The other rows are the same code with a few lines changed.

| | ordinary: p50 / p95 / max | two have the last entry: p50 / p95 / max |
|---|---|---|
| random timeouts, over 500 ms | 0.86 / 1.70 / 2.00 s | 1.00 / 1.24 / 2.24 s |
| the line alone | 0.56 / 0.68 / 0.74 s | 13.6 / 26.9 / 29.4 s, and 4 of 40 had no leader at 30 s |
| **the line and the hand-off** | 0.56 / 0.68 / 0.74 s | 0.58 / 0.66 / 0.69 s |
| the same at 1,000 nodes, 10 seeds each | 0.56 s; max 0.59 s | 0.60 s; max 0.79 s |

My first version of the test had only the ordinary case, and said that the hand-off was useless. Without it, a line is far worse than chance.

## Connections are the real cost
The simulation has no handshakes. With 1,000 processes, an election took about 2 s on a busy machine when the candidates had to dial everyone, and 0.1 s when they did not. So the first eight in line, the standbys, keep connections to all.

At first there were four, and they greeted on a 10 s timer that ignored changes of term. Two of six failovers took 2.4 s. With eight that greet early in each term, the slowest of twelve took 1.2 s.

On a starved machine, nodes far down the line missed heartbeats while the leader lived. Each dialled 1,000 peers, which starved more. A node that is no standby now asks the standbys first. Campaigns in one benchmark run fell from 125 to 73, and to 48 in a shorter one once returning nodes copied from followers and not the leader. Each run had 11 to 13 real elections. Needless ones went from 2 to 1 to 0. The machine's load differed between these runs, so they show a direction and no more.

## Waiting for a candidate can be abused by accident
Waiting is what stops collisions, and a node that can send but not hear stands for ever. It took three attempts, the first two prompted by fault tests on real processes:

| rule | how it failed |
|---|---|
| A failed candidate goes to the back of the line. | Two deaf nodes alternated, and the cluster had no leader for 1.95 s. |
| A candidate that nobody answers says so, and is not waited for. | Two deaf nodes that heard each other each had an answer. There was no leader for as long as the fault lasted. |
| A candidate that a majority did not answer says so. Only nodes that have failed too wait for it. | With 10 deaf of 21, 3.8 s: each repeated request restarted the wait, so the deaf always came first. |

Now a repeated request earns no time, and `TestAGroupThatCanNotHearTheRestDoesNotHoldUpAnElection` passes 300 seeds. Failed nodes still wait for each other, or a cut-off minority would fill the network with campaigns.

## When a leader steps down
A fixed limit on a sync or an apply would depose a leader whenever a shared disk hiccups or a large import is applied, and its successor would be no better. So the leader compares itself with its followers: it steps down if it is a second late in reaching an index that a majority has reached. For the same reason a follower whose disk is stuck still answers heartbeats, and a node that finds it has overslept gives its peers 200 ms more.

## A leader that some nodes can't reach
Random faults on five machines cut two of them from two others, while the fifth saw all. The leader kept its majority, as Raft intends, and six nodes refused every cold request for as long as the cut lasted.

The first cure was in consensus. A follower that heard a leaderless node told the leader, which had it ping everyone, and handed over if it reached more nodes. In simulated time, over 90 seeds of 3 to 50 nodes, that took 1.2 to 1.6 s, and it did nothing for a ring in which nobody reaches more. It was removed (commit `45c6820`) once the network itself [went round a dead link](transport.md), which serves every kind of message and needs no election.

## A storm of elections
With 64 members, 1,000 workers and about 45,000 viewers on real machines, one ousting was followed by 28 leaders in 50 s. Twenty-one stepped down by themselves, most within 1.5 s, because no majority answered. Each had just been hit by every worker's handshake and every origin's waits. The jury already backed off after a verdict in vain, but the leader's own rule did not.

Now, once two leaders in a row have been ousted or gone unanswered within 4 s of taking office, a leader and its jury both wait 5 s, until 30 s have passed without such a failure. In simulation, with each new leader deaf for its first 3 s, the storm never ended before, and now ends with the third successor at the latest (`TestLeadersThatAreSwampedAsTheyTakeOfficeEndTheirStorm`).

To begin after one short term would end it a second sooner. But a second fault that followed a first would then cost up to 5 s. As it is, that cost falls only on the 30 s after a storm. This patience does not extend to [unsaved segments](unsaved-bytes.md#under-the-current-epoch).
