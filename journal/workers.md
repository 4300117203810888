# Workers that are no members

## The problem
Demand lasts an evening, but every node voted. When four machines that had joined three were stopped, as an autoscaler would stop them, the cluster had no majority. Each join also used up a node id.

## Decisions
The losing options were argued, not built.

| question | chosen | instead of |
|---|---|---|
| Who gives ids? | A hash of the worker's key, of 51 bits. | 31 random bits would have fitted the old type, but 4,000 of them collide in 0.4% of evenings. A counter would need the log. |
| Does a worker listen? | No, so it works behind NAT and needs no address. | With a port it could lead a shared start. Now two workers can't share one, so a start on small workers is slower. |
| How does it learn of an election? | By long polls at two members. | With one member, the loss of the coordinator would be silent for those who polled it. Lists from the coordinator can't name its successor. |
| Who tells a broken source from a worker that lacks a mount? | A member, which gets the job after any worker has failed. | By the members' rule of three attempts, three such workers would have failed a sound segment for 30 s. |
| What does SIGTERM do? | The worker takes no more leases, and works on for up to 2 s. | A member drops its leases at once, which wastes what they had done. |

## What went wrong
- **A certificate ends with its signer.** All workers join by one URL, so removing that member idled all of them for 3 s. They now get another certificate when their signer drains or is down. Status then showed no gap.
- **After a recovery a worker joins again,** since epochs may have gone back. It first looked only at its URL, whose member had been removed. It now asks any member that it knew.
- **A start took 0.9 s of CPU.** Of that, 0.47 s tested the ffmpeg on `PATH`, which only titles from release 0.1 need. A worker now does that only with `--ffmpeg`. The test of `wick-encoder` takes 0.33 s, and is repeated every 30 s.

## Figures
These are single runs on a machine that was busy with other work, unless said otherwise.

| run | result |
|---|---|
| `benchmarks workers-join`: 1,000 processes and 5 members on 32 shared cores, without `wick-encoder` | All had taken work after 6.7 s, where the goal is 5. Each took 108 ms of CPU by then, so the machine was probably the limit. On [ten machines](separate-machines.md#64-members-and-1000-workers), all had joined after 1.7 s. |
| the same with 125 on 4 cores | 2.5 s; 24 s with `wick-encoder`; 49 s when ffmpeg was tested too |
| an idle worker | 0.6 to 1% of a core, and about 1% more for the test of `wick-encoder`. It has 11 MB of private memory with its stand-in encoder, and 74 MB resident. Encoders that are kept ready for real video come on top. |
| 5 members with 1,000 idle workers | 0.97 cores between them |
| SIGTERM to an idle worker | It exits in 0.3 s. |
| `benchmarks evening-workers`, on 3 members and 16 workers, overloaded with 1,100 viewers | When the coordinator was killed, no start was late or refused, and the slowest took 1.1 s. When half of the workers were, there was no election and no late start, and stalls were 0.04%. But 93 of 166 newcomers were refused, and 126 viewers gave up a request after 4 s. This was before steering. |

### Real video
Thirty slots on a quiet machine of 32 cores, with 1080p sources and more demand than slots. The two clusters ran alternately, for 45 s each, with the same three seeds.

| | segments saved | viewers playing | cold p50 |
|---|---|---|---|
| 5 members of 6 slots | 920, 942, 956 | 32, 33, 34 | 415, 443, 397 ms |
| 3 members of 2 slots, and 4 workers of 6 | 1,015, 958, 920 | 34, 32, 33 | 614 ms, a miss, 719 ms |

So a worker's core makes as much as a member's. Starts are slower, probably because two workers can't share one. In both clusters a quarter to a half of the starts failed, and `wick check` called P2 and P3 broken. A smaller run showed why: `wick bench` then rejected one source's short ladder as a bad playlist. The counts of viewers are therefore a comparison, and no capacity.

### `wick_slots_wanted`
200 viewers with sessions of a minute came to 24 slots. By the price list they need 81, with 15% to spare. The gauge said 92 to 95 while nearly all got 360p. A script then started workers to match it, and every later viewer got the whole ladder. The gauge rose to 127, and was still 107 three minutes on. It overshoots since it remembers the short ladders for five minutes, which is the length of a usual session. That has [since been mended](could-carry.md#wick_slots_wanted).

## Open questions
- Only separate machines can show what 4,000 workers cost 64 members in connections. Each worker comes to hold one to every member.
- A worker could lead a shared start if it fetched the other part from the origin, which gets the parts anyway.
