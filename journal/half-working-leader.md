# A coordinator that half works

## The problem
A leader was replaced only if it was silent for 500 ms, had no majority for 750 ms, or had a disk that was stuck for a second. With 25% packet loss, TCP stalls each link for 200 ms to several seconds, at different times. A majority still answers, so the leader stayed while one healthy node after another lost touch with it and turned unready.

Traces of the leader's acks, on five nodes, showed how little time there is. Most links had stalled for over 250 ms within the first second, and a node turns unready after 1.3 s. So the change has to be about as quick as for a leader that died.

## Who can tell
Only the last of these was built. The others were rejected by reasoning.

| option | why not |
|---|---|
| The leader steps down when most followers answer late. | It sees the same when every node is starved, or the whole network is bad. Each successor would step down too. |
| Followers report their own delays, and the leader compares. | The reports and the resignation cross the bad links, and a starved leader is slow to read them. |
| Count TCP's retransmissions. | It says nothing of the CPU or the disk, and nothing through a proxy. |
| **A jury of five followers pings the leader and each other.** | |

An answer passes the node's links, its Raft goroutine and its log's disk, so one measure covers all three. A juror complains when the leader takes 200 ms, and three times as long as most jurors have taken in the last 2 s. Once most of the jury complains, and the trouble has lasted 500 ms, a juror tells every node and stands. The nodes ignore the old leader for a second, so that their logs hold still. The turn is never handed to that leader, or to another node of its host. The jury costs 500 small messages a second, whatever the cluster's size.

A node may be slow just because it leads, and then no comparison helps. So each verdict doubles the 200 ms, until a leader has been on time for 10 s.

The leader's own checks stay. They cover a stuck ledger, and a cluster with too few live jurors.

## Figures
`TestCoordinatorThatHalfWorks` has five real processes, the stand-in encoder at a tenth of real sizes, 16 viewers and eight more starts a second. The fault lasts 5 s. Three clusters ran at once on six cores of a 32-core VM that other builds were using. Each row is nine tries, before (`298a550`) and after. A try did harm if a healthy node turned unready, refused a start, was late or missed a withdrawal.

| fault | before: gave way in | did harm | after: gave way in | did harm |
|---|---|---|---|---|
| 25% loss each way, by `nft` | 0.6 to 3.2 s | 6 | 0.60 to 0.73 s | 0 |
| runs for 5 ms in 400, by signals | 0.9 to 4.0 s; twice not in 5 s | 3 | 0.52 to 0.72 s | 0 |
| the disk takes writes for 5 ms in 700 | never | 0 | 0.57 to 0.67 s | 0 |

| also, with the jury | result |
|---|---|
| A real CPU quota of 1% and of 4%, three tries each | gave way in 0.5 to 0.8 s; no harm |
| 25% loss with segments of real size, one cluster at a time, six tries | gave way in 0.56 to 0.95 s; no harm |
| 10% loss, six tries | gave way in 1.0 to 4.6 s, and once not in 5 s; no harm |
| 25% loss on a follower, nine tries | no election and no harm |
| 40 emulated nodes and 5,000 viewers (`lossy --scale 0.2`), one run each, the first on a busier machine | The slowest start fell from 1.9 to 0.7 s, and viewers turned away from 1 to 0. |
| 100 emulated nodes on four host labels and 1,500 viewers, with the six cores 95% busy, one run | one election, no refusal; the slowest start took 0.7 s |
| The 40 nodes on four cores, so starved that starts took up to 15 s | no verdict while viewers played |
| Three imports of 400,000 titles, three nodes on two cores | no verdict |
| 5%, 15% and 25% loss on every node, 20 s each | no verdict, though the older rules caused 0, 2 and 6 elections |

## What went wrong first
- The jury was the first eight in line. Its pings broke two tests' budgets of messages, so it is five.
- In simulation, jurors behind one lossy link agreed with each other and ousted a sound leader. Jurors now come from one host after another. A lossy rack of several hosts can still hold most of a jury, and cause a needless election.
- Forty nodes that started on six cores ousted their first leader while it shook hands with them all. A term's first 2 s are now excused.
- A lossy relay made its group lose the leader in 17 of 30 simulated seeds. Its late acks looked like fresh ones. The leader now goes by the age of what was answered, and 60 seeds pass.
- The rig first filtered segments of real size in packets of 1,500 bytes, three clusters at once. That saturated the six cores, copies took 2 s, and all 18 tries did harm. The jurors were slow too, so the verdict took 0.8 to 2.8 s. With two clusters at once, ten tries of ten did no harm.

200 nodes could not be tried on six cores. Their founding starved, slow handshakes were taken for dead links, and the detours' own handshakes kept the cores full for the ten minutes that were watched. That began before there was a leader, and is not mended.

## What this gives up
- On a machine that is starved as well, a lossy leader is found later.
- With half of the jury down, or a leader of an older release, only the older rules apply.
- A node that half works stays a worker and a holder. In the saturated runs, some starts spent 1.9 s in the queue, which is about as long as a lease outlives its worker.
