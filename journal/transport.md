# Transport: mutual TLS, messages apart from bulk

## The problem
Any node may need any other: Raft and leases go to the coordinator, second copies to another host, and reads to whichever node holds a segment. With 200 processes on one machine, a connection's memory is paid up to 19,900 times. Failover has about a second, so a heartbeat can't wait behind a segment, and a dead connection must be noticed in about that time.

## What it costs
`go test -run xxx -bench . -cpu 2 -count 3 ./internal/peer`, on a 32-core AMD EPYC VM with other builds running, over loopback. Both ends are in the figures, and each is the median of three runs.

| | CPU each | CPU for a pair's first use, both ways | memory a pair |
|---|---|---|---|
| a message, in a broadcast to 200 nodes | 20 µs | | 26 kB |
| fetching 6 kB by HTTP | 238 µs | 3.9 ms | 101 kB |
| fetching 6 kB by exchange | 170 µs | 1.7 ms | 46 kB |

A request costs about ten messages, and a handshake about ten requests. So Raft, leases and demand go as messages, and connections are made lazily but kept.

## All pairs
Reads go from any node to any holder, so all pairs connect within seconds of the first viewers. Over HTTP that is two connections a pair: 77 core-seconds at 200 nodes, by the table. Warm starts took 1 to 1.5 s in the first second of a fleet run, and a node had over 400 sockets.

| option | result |
|---|---|
| Resume one TLS session with every node, under a shared ticket key (commit 452fdfa, reverted) | A request on a new connection fell from 1.62 to 1.26 ms, medians of three. I had guessed that certificates were half of the cost; they are under a quarter. It also took a node's own name out of its certificate. |
| **Exchanges: one connection a pair, used by both ends, with HTTP's handlers but not its framing** (commit fd0600d) | Under half of the handshakes' CPU and of the memory. A request is only a quarter cheaper, since system calls and wake-ups are most of it. |
| Connect all pairs in advance | Not built. An idle cluster would pay for it. |

Exchanges carry segments up to 64 kB, which is the emulated fleet. Real segments keep HTTP: they are far fewer for each machine, and the reasons below apply to them.

At 1,000 nodes, by the same table, a node's 999 exchange connections take 23 MB, and making them all costs each node 0.85 s of CPU once. HTTP keeps at most 256 idle connections, so three in four reads of a real segment would pay for a handshake. A candidate spends up to 0.85 s of CPU to reach every voter, since message connections between followers are not kept. These are extrapolations, not measurements.

## Choices
Only the chosen side of each was built. The others were rejected by reasoning, not by measurement.

| question | chosen | rejected, and why |
|---|---|---|
| One connection a pair, or several kinds? | Messages and requests share a port, told apart by ALPN, but never a connection. | gRPC or HTTP/2 on one connection: a 2.5 MB segment is 20 ms of a 1 Gbit/s link, and one lost packet of it holds up every heartbeat behind it. |
| How is a hedge's loser stopped? | HTTP/1.1 closes its connection, which also discards a dead one. | With multiplexing, the next request goes down the same dead connection. |
| How is a dead connection noticed? | `TCP_USER_TIMEOUT` of 1.5 s on all but HTTP's connections. Dials start over every 1.5 s, so a heal is found within a second. | Pings: they cost CPU on idle links, and on saturated cores they take a late process for a dead one and add handshakes to the overload. |
| Who is trusted? | One secret. Each node derives the authority from it and signs itself a fresh key at start. | A certificate file a node: more to hand out and to renew, for nodes that all have the same rights. |
| Clocks | Certificates are issued and checked at one fixed instant. | Real validity periods would expel a node whose clock jumps. |
| Both ends dial at once | Each keeps writing on its own connection, and reads both. | Closing one by a tie-break drops the first messages of an election, which is when it happens. |

## What this gives up
- Whoever has the secret can act as any node. A removed node is not locked out until the secret changes.
- `TCP_USER_TIMEOUT` is Linux's. Elsewhere a black-holed connection lasts until TCP gives up.
