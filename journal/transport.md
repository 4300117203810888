# Transport: mutual TLS, messages apart from bulk

## The problem
Any node may need any other: Raft and leases go to the coordinator, second copies to another host, and reads to whichever node holds a segment. With 200 processes on one machine, a connection's memory is paid up to 19,900 times. Failover has about a second, so a heartbeat can't wait behind a segment, and a dead connection must be noticed in about that time.

## What it costs
`go test -bench . -cpu 2 ./internal/peer`, on a 32-core AMD EPYC VM with other builds running, over loopback. Both ends are in the figures. Each cell gives two runs.

| | CPU | memory a connection |
|---|---|---|
| a message, in a broadcast to 200 nodes | 20, 20 µs | 35, 25 kB |
| an HTTP call with a 6 kB reply, round 200 nodes | 245, 270 µs | 52, 51 kB |
| the same on a new connection | 1,840, 1,706 µs | |

A call costs twelve messages, and a handshake six calls. So Raft, leases and demand go as messages, and connections are made lazily but kept.

## Choices
Only the chosen side of each was built. The others were rejected by reasoning, not by measurement.

| question | chosen | rejected, and why |
|---|---|---|
| One connection a pair, or two kinds? | Messages and HTTP share a port, told apart by ALPN, but never a connection. | gRPC or HTTP/2 on one connection: a 2.5 MB segment is 20 ms of a 1 Gbit/s link, and one lost packet of it holds up every heartbeat behind it. |
| How is a hedge's loser stopped? | HTTP/1.1 closes its connection, which also discards a dead one. | With multiplexing, the next request goes down the same dead connection. |
| How is a dead connection noticed? | `TCP_USER_TIMEOUT` of 1.5 s on message connections. Dials start over every 1.5 s, so a heal is found within a second. | Pings: they cost CPU on idle links, and on saturated cores they take a late process for a dead one and add handshakes to the overload. |
| Who is trusted? | One secret. Each node derives the authority from it and signs itself a fresh key at start. | A certificate file a node: more to hand out and to renew, for nodes that all have the same rights. |
| Clocks | Certificates are issued and checked at one fixed instant. | Real validity periods would expel a node whose clock jumps. |
| Both ends dial at once | Each keeps writing on its own connection, and reads both. | Closing one by a tie-break drops the first messages of an election, which is when it happens. |

## What this gives up
- Whoever has the secret can act as any node. A removed node is not locked out until the secret changes.
- `TCP_USER_TIMEOUT` is Linux's. Elsewhere a black-holed connection lasts until TCP gives up.
