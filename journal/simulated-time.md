# Whole nodes on simulated time

## The problem
About 280 jobs of CI started real clusters against real deadlines. One failure in 500 jobs is enough to refuse nearly half of all runs, so mending the tests one by one could not converge. Real processes were also too slow to try more than a few sequences of faults.

## The design
`test/rig` has two back ends. The second, `test/bubble`, runs `wick up`, `wick node`, `wick bench` and every other command inside the test's process, under `testing/synctest`. A test keeps its body and gains three lines, so the two forms can't drift apart, and `RIG_REAL=1` runs the old one.

The alternatives were judged by reading, and none was built.

| question | chosen | instead of |
|---|---|---|
| How does a test run a command? | The commands are a library, `internal/cli`. | Calls of the API in their place would lose every assertion on output. The real binary against a simulated cluster would have real timeouts again. |
| Where are the files? | On the real disk, with a record of how to undo each write that is not synced. | Pebble's file system in memory can crash too, but tests copy, damage and delete files with `os`, and so does the node. |
| What is a kill? | The process loses its sockets and winds down. What it writes meanwhile is undone. | Nothing can stop a goroutine. |
| How do clients find the network? | `tcp.Default`, one variable. Nodes get theirs in their configuration, so that links can tell them apart. | With a value in the context, any call under `context.Background()` would reach the real network. |
| May a write to a socket wait? | Never. | TLS holds a mutex while it writes, and the clock stands still while a goroutine waits for one. |
| How long does a sync take? | No time. `CutPowerAtSync` reaches the middle of a write. | A delay would stop the clock wherever a sync is made under a mutex. |

The one variable means that a process has one simulated world at a time. Packages still run side by side.

## What it gained
76 tests moved. The figures are from a machine that was overloaded throughout, which slows the simulated tests and changes none of their verdicts.

| | real processes | simulated |
|---|---|---|
| cores reserved times seconds, for the 62 that had a recorded time | 2,026 | under 232 |
| `TestSeed2` of `test/recovery` | 63 s on two cores | 4 s on one |

Each change by itself, from single runs:

| change | gain |
|---|---|
| The nodes don't test the machine's `ffmpeg` when they start. | The cheapest tests took 1.2 s, and take 0.25 s. |
| Tests of repair hash the disks four times a second, and not 50. | `test/repair` took 74 s, and takes 21 s. |
| One thread in place of three. | One test took 8.2 s of CPU, and takes 6.6 s. |

## Are the moved tests as strict?
Sixteen bugs were planted, one at a time. For each, the moved tests of its subject ran on both back ends.

| planted bug | tests run | caught it, real | caught it, simulated | the seeds' first form |
|---|---|---|---|---|
| A segment with no copy is not encoded again. | 10 | 2 | the same 2 | |
| Two copies stay on one host. | 10 | 1 | the same | |
| A dead holder is not replaced. | 10 | 5 | the same 5 | |
| A deletion erases no copy. | 7 | 3 | the same 3 | |
| Copies that outlive their ledger are not recorded. | 6 | 3 | the same 3 | |
| In a merge, the earlier decision wins. | 12 | 7 | the same 7 | caught |
| No disk's takedowns are merged. | 12 | 8 | the same 8 | caught |
| A node serves while it merges its disk's takedowns. | 12 | 0 | 0 | |
| A recovered cluster serves before its restore. | 12 | 2 | the same 2 | |
| Empty folders count as intact in an election. | 7 | 3 | the same 3 | caught |
| A node with copies counts as new, and may found a cluster. | 7 | 0 | 0 | |
| A live node can be removed by force. | 6 | 1 | the same | |
| A takedown waits for no lease. | 5 | 1 | the same | caught |
| The log is not synced. | 5 | 0 | 0 | caught |
| Workers' leases never expire. | 5 | 1 | the same | |
| A silent worker goes unnoticed. | 3 | 2 | the same 2 | caught |

With leases that never expire, two more real tests failed at first, on a 503 after 2.6 s. They had shared their cores with three others. Alone, each passed twice with the bug still in.

The comparison covers 45 of the 76 tests, and 27 of those caught something. The tests that `docs/design/guarantees.md` names did not move. Nor did any whose point is a race against computing, such as requests during the replay of a log. They pass on simulated time, but only because the replay takes none. Two that wait for a folder's lock to end would wait for nothing, since all nodes share one process.

## What the seeds found
In about 1,500 runs of `test/chaos`, no answer was wrong, nothing saved was lost, and nothing that was taken down played. They found these:

- [A viewer waited twice after an outage.](bugs/viewers/a-viewer-waited-twice-after-an-outage.md)
- [A command asked only once for the members.](bugs/operating/a-command-asked-only-once-for-the-members.md)
- [A quick restore set off no repair.](bugs/storage/a-quick-restore-set-off-no-repair.md)
- A seek to just after a segment that its player has fetched is not refused in time, even with CMCD. It is a known issue, and the reason why the seeds' viewers seek only on request.

With no rest between faults, 5 of 400 seeds had a late start. One was that seek, and two more looked like it. In the other two a warm start took 1.2 s and 1.7 s, where a node began to lose packets just after an outage. Their cause is not known. `-chaos.rest 0 -chaos.seeks 1` draws such runs.

## What failed
- **A mutex that is held across a commit stops the clock.** The roster had one, and every test that removed a live node hung. It and the restore's are channels now.
- **A test with a dialler of its own reached the real network,** on ports that another cluster could have had. A simulated cluster now reserves its real ports too.
- **Lost packets first had no timeout,** so a connection could stay in its back-off for seconds after the link was mended, and the next fault was blamed. The kernel would have dropped it after 1.5 s.
- **The first seeds gave a cluster 8 slots a node,** and two of 500 runs shortened a ladder or turned a viewer away after a fault. That was taken for a lack of slots, and not looked into.
- **A storm's operator took "n4 is not a member" for a failure,** though its earlier attempt had removed n4. One default seed failed in 3 of 30 runs for that, which led to the second bug above.
