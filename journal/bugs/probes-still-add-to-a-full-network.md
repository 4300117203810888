# Probes still add to a full network

- **Found by:** a run of 200 nodes on five cores, and then `TestProbesAddNoConnectionsToASlowNetwork`.
- **Attempt:** A link that has never connected waited up to 1 s for its first dial before it was probed.
- **Result:** With dials of 600 ms, as in the test, eight nodes made 7 connections in place of 49. With dials of 1.5 s they made 49 either way.
- **Why it was dropped:** It passes the test, but only moves the point at which the trouble begins. It also delays by a second the detour of a node that starts behind a dead link. Until a dial ends, nothing tells a slow path from a dead one.
