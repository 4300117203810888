# The main job and its target

## The job
A viewer presses play, resumes or seeks on a title of which no transcoded copy exists, and watches
within a second. The customer has 40,000 titles, 25,000 viewers at peak and 200 nodes of 10 slots.

## The target
One number decides between designs: **cold-start p99 at peak with prewarm on**. The promise is 3 s.
The goal is 0.4 s on the fleet, where the price list's floor for 1080p is 0.3 s. Next comes cold
viewers a slot, whose ceiling is 2.9. No gain in either may cost one of the five promises.

The floor leaves 100 ms at p99 for three playlist requests, the demand, the grant, preemption, two
synced copies, a Raft commit on 101 nodes and the reply. That budget shaped the first version:

- Nothing on a start's path polls or waits for a timer. Leases are pushed, and the coordinator tells
  the waiting origin directly, so the origin's own replica may lag.
- The second copy goes to the origin that the viewer is waiting on, so the reply needs no fetch
  (measured fetch time of a cold start: 0 ms at p50, 6 ms at p99).
- A start's claim is committed at once. All others share a commit every 100 ms.
- Every message restates rather than acknowledges (see [dispatch.md](dispatch.md)), so a takeover is
  the ordinary path and not a special one.

## The baseline
Commit `8156b70`, tagged `baseline`. Later versions are measured against it. Fleet runs are emulated:
200 nodes × 10 slots on one 32-core machine, burn 0.001, bytes-scale 0.005. One run each, seed 1.

| run | result |
|---|---|
| fleet, idle, prewarm off | 1.6 to 2.0 cores in all, by two ways of counting; 65 MB a node with its children |
| fleet, premiere of 3,000 in 10 s | 48 encodes for 48 segments; start p99 229 ms; `wick check` passed |
| fleet, 6,000 viewers, 30% load | cold p50 311 ms, p99 975 ms; warm p99 14 ms; no stall; `wick check` passed |
| fleet, 25,000 viewers, 80%, one shared disk | collapsed: cold p50 1.2 s, p99 4.8 s, stalls 14.7%; no wrong byte |
| the same in memory (`/dev/shm`) | cold p50 306 ms, p99 377 ms; warm p99 29 ms |
| machine (3 × 8 slots, full burn), 80% | 39 cold starts: p50 317 ms, slowest 543 ms; `wick check` passed |

## A wrong guess
We expected the Raft commit across 200 voters to be the first bottleneck. It was 10 ms at p50 from
the first run on separate machines. What broke first was the file system: a file for each copy cost
about eight disk requests, and 200 nodes on one disk ran out at 800 segments a second
([store.md](store.md)).
