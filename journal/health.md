# One measure of how well a node is

## The problem
A node that loses a quarter of its packets, hardly gets a core or has a stuttering disk is heard often enough to count as up. `/readyz` said 200 between its stalls, so a load balancer kept sending it viewers, whose starts were late. The fault tests hid that by telling the checker that such a node was down.

## Options
| option | verdict |
|---|---|
| Each node pings a few peers and judges itself. | Not built. It adds messages and connections to every node, and a node can't tell its own bad link from its peers'. |
| Count TCP's retransmissions. | Not built. It says nothing of the CPU or the disk. |
| **The leader times the acks that followers send anyway.** | Built. An ack with an index has passed the link, Raft's goroutine and the log's disk, as the jury's pings of the leader have. Both now share one type and one threshold. |

The leader names the *ailing* nodes in its view. Such a node is unready, gets copies and reads only after the others, and is passed over for starts. As a juror it abstains. A new leader begins with no such list, except that one whom a jury has just ousted ails at its next lapse.

## What went wrong first
The first rule counted late answers: four in 8 s. It passed in simulation, where a lost packet stalls a link for at most 1.4 s. Real TCP backs off for longer, and a node that is silent for 3 s gives only one late answer. In two real runs the node was found after 2.7 and 10 s, and in both it was let off again while it still lost packets. One start took 1.9 s. Now a long lapse counts twice, and only time without any lapse counts towards recovery.

A leader that was short of CPU woke up, found every juror late, and told each to abstain. Its ousting took 1.07 s in place of 0.7. It now challenges nobody until it has compared the followers again.

## Figures
Five real nodes and 16 viewers, on four cores of a busy machine. The fault lasts 25 s.

| fault of a follower | runs | named in status after | ready again during the fault |
|---|---|---|---|
| 25% loss each way | 4 | 3.5, 4.1, 6.6 and 8.1 s | never |
| runs for 5 ms in 400 (first rule) | 2 | 1.7 and 2.1 s | never |

The rig now excuses such a node for 10 s, and the checker charges its starts from then on.

## What stays apart
This measure needs seconds, because taking a node out of service must not follow from one pause. So the quick reactions remain: a hedged copy shuns a slow holder after 30 ms, and the queue doubts a worker after 400 ms. A stalled disk and a ledger that stands still are judged apart too, since they start repair, which a slow node must not.

## What no measure can tell
**The first seconds.** Until a node has been late, nothing shows that it will be. The starts that meet its first lapses are late or refused.

**Two jurors of four.** Let the leader's messages to two jurors stall, and all other links work. That is so if those two share a bad link, and also if the leader's own link loses packets and two of its four connections have been hit. Every node sees the same messages at the same times in both cases. In the second, the leader must go within about 600 ms, or sound nodes turn unready. So any rule that is in time for the second case holds a needless election in the first. That costs about a second and breaks no promise. History does tell them apart: once the two are known to ail, they abstain (`TestJurorsWhoAreKnownToAilOustNoSoundLeader`).
