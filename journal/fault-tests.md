# Fault tests on real processes

The simulation runs the queue, the gate and the ledger's rules. It can't run Raft's timers, sockets,
disks or child processes, and the binary has no test switches. These tests had to break all of those
from outside, on any Linux machine, within a few minutes.

## Cutting the network

| option | for | against |
|---|---|---|
| a network namespace a node, with packet filters | real packet loss | It needs root. Dropping packets one way stalls TCP both ways, so a node is never only deaf or only unheard. |
| a relay in front of each peer port | It needs no privilege, and each direction is cut alone. | The kernel still acknowledges, so TCP's own timeouts never fire. |

Only the relay was built. Packet loss is left to runs on separate machines. A node has one advertised
address, so the relay can't tell callers apart by port. It asks the kernel which process owns the
calling socket.

The one-way cuts paid for it. They found three of the defects below, and killing and pausing found none.

## Cutting the power

SIGKILL loses nothing that the kernel has, so it can't show a missing sync. Each node gets an ext4 file
system on a loop device, which is shut down without a flush and mounted again. The same file systems
are frozen for a stall, and filled.

## What the tests found

No run found a wrong byte, a lost segment or two hashes. Each defect cost time, or gave an error.

| test | defect |
|---|---|
| a deaf coordinator and one or two deaf followers | No leader for 1.95 s. Each request of a deaf candidate sent the healthy nodes to the back of the line. |
| the same, after the first fix | No leader at all until the fault ended. The fix took "nobody answers me" for deafness, but two deaf nodes answered each other, and took turns. |
| a node that hears but is not heard | It stayed ready, so its viewers waited 2.7 s for a refusal before they moved. |
| one node's ffmpeg crashes | It always had free slots, so it got all of a job's attempts within 250 ms, and the viewer got 500. |
| one node's ffmpeg exits 1, or hangs | The source was blamed, or hedges hid it. The node was never named. |
| one node's ffmpeg hangs | A seek that was taken for ordinary playback was hedged late, and took 3.16 s. |
| the same, on a busy machine | The hedge needed a free slot, and later starts took each one as it came free, two nodes at a time. The oldest start waited up to 7 s. |
| one node's ffmpeg crashes, and viewers watch stand-in titles | Each good stand-in segment cleared the node's strikes, so it was never named. |
| every encoder crashes once | A job hedged onto three nodes used up its attempts at one stroke, and 3,000 waiters got 500. After a first fix it still did when the crashes came 90 ms apart. |
| every disk frozen | Cold requests got 500 after 10 s, and after a first fix 503 after 7.2 s. |

## Whether they can fail

Seven bugs were planted, one at a time, by editing the source.

| planted bug | caught by |
|---|---|
| packs are not synced | `TestPowerCutRightAfterSaved` |
| the Raft log is not synced | `TestPowerCutRightAfterSaved` |
| files are not synced | nothing at first, since small test segments all go into packs. That test now runs at both sizes. |
| 404 without confirming that the node is current | `TestPausedNodeGivesNoStale404` |
| the ledger ignores epochs | `TestOldEpochsRecordWithOtherBytes` |
| workers ignore epochs | `TestCoordinatorPausedWith2000Leases` |
| reads don't check the hash | `TestDamagedCopies` |

## What the tests got wrong

**The first full run failed 20 of 30 cases for a reason that no test had planned.** A benchmark was using
the same disk, and stalled it for seconds. The clusters' data now lives in memory, except in the
player tests. The loop devices keep a real file system under the tests that are about disks.

**Deadlines and `go test ./...` don't mix.** It runs a package on every core, under the race detector.
Starts then took up to 7 s. No limit was changed. The packages that run clusters now take turns, at a
raised priority.

**Taking turns left three crowds.** Samples of a whole run on 32 cores, one a second, showed the machine
a quarter busy for most of it, and full at three kinds of moment:
- The first two packages stopped waiting after four minutes, and shared 80 s with the encoder's tests.
- Each package started eight clusters in one instant, beside another package's deadlines.
- Seven packages use 12 to 22 cores for a while. Which package ran beside each was left to chance.

The wait now has no end. Tests begin one by one, each once half the machine is idle, and those seven
packages run alone. No test's own limits or load changed.

**A stalled coordinator can still commit.** The test of a frozen disk expected the next record to have a
new epoch. But the followers are a majority without the leader, and saved the segment before anyone
noticed. The test now waits for the successor.

**Stale assignments were luck.** A coordinator that wakes from 30 s first expires every silent worker, and
then has nobody to assign to. Workers rejected only 1, 2, 3 and 179 grants in four runs. Now the old
coordinator wakes to reports and demand that were sent just after it paused, and hears of its successor
a second late. Two runs gave 211 and 241 rejected grants, with about 2,500 leases out.

**The checker charged the wrong node.** It held a start to its limit from the viewer's first request,
even if that went to a node that then died. It also held a segment to the warm limit when both its
holders were gone, which took 1.0 to 2.5 s. The limits now count from the arrival at a node that is up,
a re-encode has the cold limit, and the checker prints how many starts needed either rule.

**Resting between random faults was tried and withdrawn.** Starts that met two faults in a row took up to
5.0 s, which looked like too much to ask. The slowest were the deaf candidates' doing, and a rest would
have hidden less obvious cases of the same kind. The faults come back to back.
