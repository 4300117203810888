# Getting the coordinator to 1,000 nodes

## The problem
At 1,000 nodes, 200,000 titles and 125,000 viewers, one process sees 7,500 results, 5,000 reports and
31,000 segment requests a second. All runs here are emulated encodes on separate 8-core virtual machines,
whose network is a tunnel that costs their own cores about 1.5 cores at the coordinator.

We expected the Raft fan-out to break first. It did not: relays ([fan-out.md](fan-out.md)) were in before
the first run. The coordinator's one goroutine broke, twice.

| run | commit | machines × nodes | result |
|---|---|---|---|
| 1 | `4b41a6e` | 40 × 25 | collapsed in 20 s; no cold start succeeded after that |
| 2 | `cf5a06e` | 40 × 25 | cold p50 5 to 7 s, then collapsed |
| 3 | `99bb4ca` | 63 × 16 | cold p50 309 ms, p99 425 ms |

## Run 1
The goroutine was 2.7 s behind, so origins took it for gone. A profile put 59% of its time in `Tick`, and most of
that in hedging. Once the queue lagged, every start looked late, every worker looked silent, and each late
lease scanned all 1,000 workers for a place, in vain, 50 times a second. Waiting viewers made it worse,
since each was restated 4 times a second. Both grow with the lag that they cause.

- A hedge that finds no room costs budget, and is not tried again for 100 ms.
- Waits that are not starts are restated once a second.
- Messages that can wait do, for 0.1 ms a member, and share a packet.
- Followers spent 21% of their time in TLS handshakes, because 256 pooled connections are too few for 999 peers.
  The pool is now 1,024.
- Before the viewers came, followers spent 61% of their time applying records, mostly reading. Apply now reads
  nothing for a new record ([ledger.md](ledger.md)).

## Run 2
Hedging was gone from the profile, and the goroutine was still never idle, on only 0.47 of a core. Its machine
was at 95% as measured from outside, with a load average of 35, so the thread was waiting for a core. Of its
time, 45% went on demand, 16% on ticks and 15% on sending. Two machines had also dropped out through a mistake
in our start script, which added repair to the load.

- Four requests in five are warm hits with nothing unsaved ahead. Origins no longer report those.
- Leases are looked over every 100 ms, unless their worker has a start.
- The prewarm planner had queued 19,000 jobs, because it kept acting on a stale figure for the room left. It now
  waits for each batch to be taken.
- The coordinator gives up one of its own slots for every 250 nodes.

## Run 3
We changed the code and the crowding together, so we can't say how much each gave, and did not go back to
40 × 25. The coordinator's machine was at 80% and the median one at 42%.

## Not built
- **A second lane for starts.** It would protect starts only while the goroutine lags, and a goroutine that lags
  collapses anyway.
- **Ledger reads off the goroutine.** They are a fifth of its time, and moving them opens a race with a segment
  that is saved in between.
- **A queue sharded by title.** It is the way past about 2,000 nodes, and needs the workers' slots divided too.

## Real cores
The first full-burn run, at 80% of list price, saturated: these machines' cores take 1.17 to 1.32 times the list
price (1.04 on the reference machine), so it was really about 100%. It also showed the last misjudged seeks
([dispatch.md](dispatch.md)). The door and the widths follow the measured cost, so admitted viewers stalled for
only 0.001% of their time.
