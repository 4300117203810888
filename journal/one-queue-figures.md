# Where one queue ended, on release 0.5
One coordinator carries 125,000 viewers, 36% of them on unsaved titles, on about 2.5 cores. **Faults slow its starts at that size, and it can't carry twice as many.**

That release's `test/leader` ran three real voters, with 64 origins and 1,000 workers of 56 slots on TLS links, on one 32-core machine. The 200,000 titles have real plans with audio, at the prices of 1080p sources, so a seek's encode alone takes up to 0.63 s. Encodes are timers, and no bytes move. Every viewer obeys steering. Each row is one run of commit da07191, and the first has two.

| | the coordinator's cores | its queue is busy | new viewers refused | 503s for segments | stalls | cold p99 | segments on a decoder that was already open |
|---|---|---|---|---|---|---|---|
| goal | 1 | 25% | none | none | < 0.1% | 0.4 s | 98% |
| 125,000 viewers | **2.5** | **33 to 35%** | none | none | none | **0.94 to 1.1 s** | 98 to 99% |
| then a premiere of 15,000, and the coordinator is killed | **3.8** | **29%** | **0.1%** | **21** | none | **2.3 s** | 99% |
| or half of the workers vanish | **2.7** | **44%** | **5%** | **23,048** | 0.002% | **1.6 s** | **85%** |
| 125,000, while the host withheld CPU | **2.9** | **48%** | none | **337** | 0.007% | **2.3 s** | **93%** |
| then the premiere and the kill | **4.8** | **53%** | **0.7%** | **1,230** | 0.003% | **5.9 s** | **92%** |
| 250,000 viewers on 4,000 workers | **3.6** | **95%** | **22%** | **69,339** | **0.27%** | **0.83 s** | **52%** |

Half of the workers have hardly enough slots for the lowest rung. In those runs the benchmark's own garbage collector could stop every origin at once. That [explains the 503s](leasing-runs.md#origins-that-lost-a-majority-which-was-there) of a traced repeat of that fault. The runs below came after the benchmark was mended. They used 28 cores of another virtual machine, whose host withheld 19 to 135 CPU seconds from each, so their CPU figures don't compare with those above.

| | the coordinator's cores | its queue is busy | new viewers refused | 503s for segments | stalls | cold p99 | segments on a decoder that was already open |
|---|---|---|---|---|---|---|---|
| 125,000 viewers, four runs | **3.2 to 3.6** | **44 to 49%** | none | none | none | **0.69 to 0.70 s** | 100% |
| then the premiere and the kill, one run | **4.7** | **42%** | none | none | none | **1.6 s** | 99.9% |
| or half of the workers vanish, three runs | **3.3 to 3.8** | **54 to 65%** | **4%** | **1 to 4, all to starts** | 0.002% | **1.2 to 1.5 s** | **87%** |

After the loss of the workers, the slowest start took 3.5 to 3.6 s, with any retry. [The journal](leasing-runs.md) compares the design before, and says where the time goes.

On [50 machines](separate-machines.md#64-members-and-1000-workers), with 64 real members, 1,000 real workers and the stand-in's encodes, nobody was refused up to about 120,000 viewers. **Some starts took over 3 s from 80,000 on. At 125,000 the coordinator lost office, and so did its successors for over a minute**, while viewers stalled and got 503. That is one run of commit fb5afb73, whose audience came in six minutes.
