# The load generator, and how it misled me

Every figure and fault test rests on `wick bench`, so its own errors matter as much as the cluster's. Runs are of the emulated fleet, 200 nodes and 25,000 viewers, on a 32-core virtual machine.

## A ramp can't be hurried

A newcomer fills a 30 s buffer at once. The ramp therefore lets arrivals die away at the pace at which buffers fill, which keeps requests near their steady rate. I thought that this made any length of ramp safe, and used 45 s to save time.

| ramp | offered | fetched | later segments ready |
|---|---|---|---|
| 45 s (8156b70) | 79.9% | 95.8% | 1.7% |
| 90 s (d3358c7) | 80.0% | 80.0% | 86.6% |

The first row looked like broken lookahead, and was only a backlog. The buffers of 4,000 cold viewers are 47,000 slot-seconds, and those viewers play meanwhile, so even a fleet at 95% needs about 65 s. The report now gives the fetched load beside the offered one, and warns of a short ramp.

I did not build the obvious shortcut, viewers who join with an imaginary full buffer. The cluster infers playheads from requests, and would take them for viewers about to stall for the rest of their sessions.

The first ramp also went from nothing to 8,000 requests a second at once, and warm starts took up to 1.5 s while all pairs of nodes dialled each other. It now rises over 6 s.

## A hasty balancer made its own outage

The first balancer took a node out when one health check timed out. On a saturated machine it moved 332,163 of 529,308 requests, each move closing a connection. Worse, `wick check` saw most nodes as down and excused the late starts. A node now stays in if it has answered anything lately, or if another node is no quicker; and it counts as gone only after a refused connection or three silent checks. The next collapse, on a quiet machine, moved 2,675 of 585,224, and was reported as the breach that it was.

## Two figures that flattered or slandered

- **The gap in dispatch** was first worked back from every cold reply's `Server-Timing`. It gave 225 ms for a failover in which saves stopped for 610 ms, because replies that were merely held up looked like fresh dispatches. It now uses starts alone, and gives about 480 ms.
- **Encodes a segment** read 1.49 when the coordinator was killed, against 0.996 when it was paused. The count of saves had died with it. The coordinator's metrics are now read every second.

## Records

Twenty minutes of the fleet are 7.5 million fetches. A record keeps each distinct body once, with 8 bytes of its hash, after the whole hash has been held against the ETag. A second entry for a segment is then the evidence itself. The price is that the checker can't time later segments; stalls are added up as the run goes.
