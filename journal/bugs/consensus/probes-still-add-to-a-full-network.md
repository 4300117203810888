# Probes added to a full network

- **Found by:** a run of 200 nodes on five cores, and then `TestProbesAddNoConnectionsToASlowNetwork`.
- **Cause:** A peer that is silent for 200 ms is probed through up to nine go-betweens, each of which may need a new connection. A direct handshake of over 400 ms then starts a detour, which needs two connections for one, and tries the direct path several times a second.

## The first attempt
- **Attempt:** A link that has never connected waited up to 1 s for its first dial before it was probed.
- **Result:** With dials of 600 ms, as in the test, eight nodes made 7 connections in place of 49. With dials of 1.5 s they made 49 either way.
- **Why it was dropped:** It passes the test, but only moves the point at which the trouble begins. It also delays by a second the detour of a node that starts behind a dead link. Until a dial ends, nothing tells a slow path from a dead one.

## The fix
That attempt picked a longer time, and any fixed time is too short on some network. So a node now goes by its own dials (`peer/congestion.go`). It suspects its network until a dial has taken under 250 ms, and again once three different peers have been slow with no quick dial between. While it does:

1. It has one dial under way for its own probes, and one for those of others. Streams that exist are used freely.
2. After such a dial it waits for as long again.
3. It times a handshake with the go-between before it takes a detour, and gives the direct path twice as long.

One quick dial ends all three, so a node on a sound network does what it did.

Connections opened in 10 s of simulated time, while all nodes send to one:

| network | needed | before | with 1 | with 1 and 2 |
|---|---|---|---|---|
| 8 nodes, dials of 0.6 to 4 s | 7 | 49 | 14 | 14 |
| 40 nodes, dials of 0.6 s | 39 | 273 | 78 | 78 |
| 40 nodes, dials of 1.5 or 4 s | 39 | 390 | 78 | 78 |
| 20 nodes, heartbeats, round trips of 200 ms | 19 | 133 | 38 | 38 |
| the same, 400 ms | 19 | 190 | 42 | 38 |
| the same, 700 ms | 19 | 230 | 57 | 38 |

The third part ends the false detour in `TestANetworkThatBecomesSlowDrawsNoDetour`.

| a node that starts behind a dead link gets its detour after | before | now |
|---|---|---|
| round trips of 1 ms | 0.31 s | 0.31 s |
| round trips of 300 ms | 2.7 s | 3.8 s |

## Wrong guesses
- "Quick" first meant the 400 ms that a distant handshake is allowed. Round trips of 200 ms then passed for a sound network, and opened 95 connections.
- Counting every dial that times out was dropped before it was built: one lost machine has many nodes, and would make all survivors slow to find a detour. A timeout counts only if that peer was asked to be a go-between.

## What is left
- Each node still opens one connection more than it needs, since that dial is how it learns.
- A network that turns slow is not suspected until three dials have ended, so it gets one burst of probes and detours as before.
- If a starting node has had no quick dial, and its first go-between is dead too, it tries the next only after 3 s.
- The run of 200 real nodes has not been repeated.
