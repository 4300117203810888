# A short test command, and recordings of old releases

## The problem
The README's test command ran everything that fitted the machine, which took about two hours on four cores. CI took 24 minutes, and had refused four of nine submissions. Its 415 jobs reserved 36,500 core-seconds.

## What was built
| change | its gain by itself |
|---|---|
| `go test -short ./...` skips whatever needs a program, root, the history, cores of its own or much CPU. The skip lies in `internal/need` and in `rig.Binary`, so no test has to remember it. | A contributor needs only Go. |
| Each release's killed folders, backup and answers are recorded once. CI builds three old programs in place of nine. | The two tests of every release went from 3,600 reserved core-seconds for eight releases to 1,240 for nine, in one run on a busy machine. |
| The race detector is kept for packages with a goroutine, a channel or a lock, and for the encoder pool's tests of concurrency. | Not measured alone. |
| The jobs of one run share ffmpeg's clips, by their arguments. | Not measured alone. |
| CI installs its tools side by side, and lints and compiles beside the short tests. | The steps took 177 s in turn, of which the longest chain was 115. |

[Whole nodes on simulated time](simulated-time.md) has an entry of its own.

## The recordings
- **The first ones took 33 MB,** with the live tests' clips and bitrates. Clips of 96×54 and 64×36, and the smallest stand-in segments, brought that to 5.4 MB. The encoder's own digests still hold each recipe to 34 varied titles.
- **A release signs a URL for a year at most,** so a recorded one would have failed every test a year later. The recorder computes the URL as the manual's service does, checks that the release gives the same one, and then signs until 2100.
- **One run can't leave both the folders and the backup.** A backup may flush the ledger, and the folders are meant to lack the end of their log.
- A ledger holds its members' addresses and its sources' paths and times. So each release has fixed ports, and the sources have a fixed folder.

## What did not work
- **The short tests are only as quick as their slowest package.** The API's 400 tests run in turn, and took 258 s on a busy machine, of which three took 104. Those three now run only in the full suite, as jobs of their own.
- **CI can't share its machine, even with programs of low priority.** Imports and stand-in encodes run at the lowest priority themselves, so anything else starves them. A run beside compilers, while the host also withheld up to 37% of the CPU, took the encoder pool's tests 656 s, and failed fault tests whose starts took 1.8 s before any fault.
