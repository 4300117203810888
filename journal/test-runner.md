# The test runner: cores of its own for every test

## The problem
CI took 26 to 29 minutes, and used about 8 of 32 cores. `go test ./...` started a package on every core, and `test/rig/turns.go` fought that from inside: packages took turns through abstract sockets, and each test waited up to 10 s for the machine to look idle. Tests with real deadlines still met each other's load, and their failures refused finished work.

## What was built
`test/run` builds every binary once, and runs each test under `test/`, and each other package, as one process on reserved cores and in its own network namespace. Drivers run without the race detector, and one fault test runs its nodes with it. `turns.go` is last in 506423c.

| choice | why |
|---|---|
| A table of reservations, not a call in each test | The runner must know the cores before the process starts. `need.Cores` fails if the table gives too few, so the two can't drift apart in silence. |
| Cores, priority and network are set on a throwaway thread | A child inherits all three from the thread that starts it, so no `taskset`, `unshare` or second program is needed. |
| Long jobs first, then the widest, with no backfill | On the recorded times this order ends at 963 s, plain longest-first at 958 and widest-first at 959, against a floor of 931. The order hardly matters, so nothing cleverer was built. |
| Experiments have the build tag `manual` | They used to skip unless given a flag, and a skip now fails CI. |

## Runs
Other work loaded the machine during the first three, so those overstate the times. Core-seconds are the jobs' reservations times their lengths.

| commit | build | whole run | core-seconds reserved | failed jobs |
|---|---|---|---|---|
| 5350ca2 | 184 s | 18 min 21 s | 27,600 | 11, by missed deadlines where traced, at a load of up to 128 |
| 6657d11 | 135 s | 19 min 50 s | 30,800, of which 13,400 used | about 30, most from changes that had just landed |
| e58b4f5 | 128 s | 18 min 22 s | 30,600 | 3 |
| 47e9d02 | 113 s | 17 min 13 s | 28,500, of which 14,400 used | 1, a test whose goroutine outlived it |
| b614039 | 128 s | 17 min 18 s | not added up | 3: two from changes that had just landed, and an S3 server that took no writes |
| 277d8f9 | 115 s | 14 min 55 s | not added up | none |

## The goal of twelve minutes is not met
With two minutes to build, twelve minutes hold 19,000 core-seconds. The table asks for 29,800, and the jobs use about half of that. The design assumed that the suite mostly waits, but real video makes much of it compute.

| what | core-seconds | what might cut it |
|---|---|---|
| `internal/encode/pool` | 5,900 | About 1,200 are the test process itself, mostly page faults in the race detector's shadow memory. Its tests of media need no detector. Each `ffmpeg` and each encoder also takes 0.15 to 0.25 s to start. |
| `test/sources`, `play`, `trouble` and `upgrade` | 7,300 | They make the same clips again and again. |
| `test/encoders` | 2,100 | It needs 12 to 16 cores for bursts, and uses about three. |
| `test/faults`, `lifecycle` and `archive` | 5,500 | They wait for real time, and use under half of their cores. |

No test's limit, timing or workload was changed to gain time.

## Simulated time
The unit tests of demand, copies and repair held real deadlines only because their peers used sockets. `peertest.InMemory` carries the same TLS over pipes, and most of them now run in `testing/synctest`. The demand package went from 11 s to 0.5 s.

Two tests of repair that hang a disk were converted and put back. Simulated time stands still while a goroutine waits for a mutex, and one of them hung for ever in the third of 20 runs. The tests of `peer`, `bench`, `source` and the encoders' processes still use the real clock.

## A host that withholds its cores
A run on a shared host failed four of 569 jobs, each while 25 to 33% of its cores' time was stolen. On a like machine under a steady full load, the stolen share swung between 9 and 46% within a minute, so at worst about 15 of 32 cores were real. On a calm host it grew with the load: 0% for 8 spinning threads, 6% for 32, and 13% for 16 beside 16 that sleep and wake.

| option | verdict |
|---|---|
| Repeat a job that failed while the machine stalled. | No. Two in five of the failures that CI has found were real bugs. |
| Start unit tests first, and fewer clusters at once while time is stolen. | Built, and [replaced](busy-hosts.md). A fixed floor of half the cores came first, and made a run on eight cores take twice as long. The next floor was what the remaining jobs needed to end in time. |
| Four cores for the tests of the promises. | Built. On two they were 45% busy, and three of them failed in one run with 26 to 34% stolen. |
| Imitate the theft, with `-steal`. | Built. It made `TestOperator` fail four times of four: the cluster's guess had saved the first segment before a slow browser asked for it, so the start was rightly warm. |

Neither of the two changes to the schedule was measured alone, since the host's load can't be repeated. `TestListedCapsBindOnlyAPlayerThatIsToldOne` passed four times under `-steal 0.35`, and its failure is unexplained. [Later work](busy-hosts.md) found causes that many tests share.

## Wrong guesses
- **Eight cores would do for real viewers in `test/encoders`,** since a comment said that they take five. One test then failed five runs of seven. Release 0.4 passed on the same eight cores, which looked like a regression of the product. But 0.4's test had quietly switched to stand-in viewers there. On 16 cores both pass with the same encode times, and the threshold is 12 again.
- **A page's two subtests could share four cores.** `TestOperator` failed once that way, when Chromium's own player never finished a seek. It passed 8 of 8 with four cores to itself. The cause was not found.
- **The archive's test was slow for want of cores.** It took 670 s on four and 690 s on six. Its last check had begun to list the whole bucket for each segment, and it takes 261 s again.
- **A lower niceness would protect a run from other work.** With the kernel's autogroups, niceness counts only within a session. A failure therefore says how busy its cores were, and how much of that was the job's own.
- **A 503 after 5.5 s meant a late refusal.** It was two prompt ones: the tests' viewer asks again when a start is still being encoded, and timed both as one. It probably shows when the encoder is slow to reach its first read of a silent source.
- **Two SeaweedFS servers had met through their sockets in `/tmp`,** when one took no writes for a minute. That can happen, and is now prevented, but the log does not show that it did: it has only `the client connection is closing`, from the server's own gRPC client. The cause is open.
