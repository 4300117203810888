# Transport: mutual TLS, messages apart from bulk

## The problem
Any node may need any other: Raft and leases go to the coordinator, second copies to another host, and reads to whichever node holds a segment. With 200 processes on one machine, a connection's memory is paid up to 19,900 times. Failover has about a second, so a heartbeat can't wait behind a segment, and a dead connection must be noticed in about that time.

## What it costs
`go test -run xxx -bench . -cpu 2 -count 3 ./internal/peer`, on a 32-core AMD EPYC VM with other builds running, over loopback. Both ends are in the figures, and each is the median of three runs.

| | CPU each | CPU for a pair's first use, both ways | memory a pair |
|---|---|---|---|
| a message, in a broadcast to 200 nodes | 20 µs | | 26 kB |
| fetching 2.5 to 12.5 kB by HTTP | 90 µs | 2.6 ms | 119 kB |
| the same by exchange | 92 µs | 1.5 ms | 67 kB |

A request costs four or five messages, and a handshake over ten requests. So Raft, leases and demand go as messages, and connections are made lazily but kept.

## All pairs
Reads go from any node to any holder, so all pairs connect within seconds of the first viewers. Over HTTP that is two connections a pair: 52 core-seconds at 200 nodes, by the table. Warm starts took 1 to 1.5 s in the first second of a fleet run, and a node had over 400 sockets.

| option | result |
|---|---|
| Resume one TLS session with every node, under a shared ticket key (commit 452fdfa, reverted) | A request on a new connection fell from 1.62 to 1.26 ms, medians of three. I had guessed that certificates were half of the cost; they are under a quarter. It also took a node's own name out of its certificate. |
| **Exchanges: one connection a pair, used by both ends, with HTTP's handlers but not its framing** (commit fd0600d) | Half the handshakes and sockets, and a little over half the memory. I expected a request to be several times cheaper too. It was 170 against 238 µs on a busy machine and no cheaper on a calmer one: system calls and wake-ups are most of it. |
| TLS records of 3.5 kB on exchanges, since a reader's buffer grows to the largest record (commit cb9e46b, reverted) | 52 against 67 kB a pair. Not worth a layer under TLS. |
| Connect all pairs in advance | Not built. An idle cluster would pay for it. |

Exchanges carry segments up to 64 kB, which is the emulated fleet. Real segments keep HTTP: they are far fewer for each machine, and the reasons below apply to them.

At 1,000 nodes, by the same table, a node's 999 exchange connections take 33 MB, and making them costs it 0.7 s of CPU once. A candidate spends about as much to reach every voter, since idle message connections between followers are closed. These are extrapolations, not measurements.

## A premiere's holders
Twenty nodes were each asked for the same cold 1080p segment at real size, at once, ten times over. Without referrals the busier holder sent it 9 or 10 times. With them no node sent it more than 4 times, and the total stayed at 18.

## A dead link between live hosts
Random faults on five machines cut two pairs of them from each other, while the fifth saw all. Every node still reached a majority, so the coordinator rightly stayed. The nodes that could not reach it refused every cold request until the heal.

Relaying messages alone would have left copies and calls stuck. So the fix is in the dial, which all traffic shares. When TCP has been silent for 250 ms, a node also asks nodes on three other hosts to pipe the connection, and remembers which one could.

| detail | why |
|---|---|
| A slow handshake starts no search. | It means a busy or paused process, and searches would add handshakes to an overload. |
| One search a second for a host, three in all. | A lost machine looks just like a dead link. |
| A tunnel closes when a direct dial works again, not after a fixed time. | A snapshot may outlast any fixed time. |

To test it, five hosts of three nodes ran in network namespaces, and for 15 s `nft` dropped all packets except between neighbours in a ring. No node then sees all the others, so no choice of coordinator helps. Five cold requests a second went to all nodes in turn. There was one run each.

| | requests during the cut | failed | slowest in its first 5 s | slowest in the other 10 s |
|---|---|---|---|---|
| without tunnels | 75 | 25 | 2.70 s, refused | 2.72 s, refused |
| with them | 75 | 0 | 2.07 s | 0.69 s |

Neither had a failure in the 42 s after the heal.

## A dead link, from the first instant
Tunnels still left starts late at the moment of the cut: warm ones took up to 2.5 s and cold ones 3.6 s, and the independent test of partial partitions was off because it failed. A path was given up only when the kernel had had no acknowledgement for 1.5 s, and never if something in the middle, such as a proxy, acknowledged the bytes.

| option | result |
|---|---|
| Shorten the kernel's timeout. | Not built. It can't see through a proxy, and on a busy machine it drops healthy connections. |
| Try tunnels whenever a reply is late. | Not built. Each try is two handshakes, and a late reply mostly means overload. |
| **Ping a silent node, directly and through third nodes, as SWIM does** (commit 9e71371) | A dead link is bypassed in about 250 to 500 ms. A busy or dead node answers neither way, so nothing moves and no handshake is added. |

The table under "Choices" rejected pings. What changed is that they are sent only to a node that owes an answer, so an idle link costs nothing.

With pings alone the witness test still had warm starts of 1.24 to 1.74 s. Those went by exchanges, which had their own connections and did not notice the detour. Teaching them would have meant the same logic twice, for a path that no real segment is small enough to take. Commit 5a69a52 removed them, but for answering nodes of the first release. The slowest warm start in three runs was then 48 to 273 ms.

## The admin token
Commands sent the token over plain HTTP. One that has the cluster file can derive a node's certificate, so it now calls the peer port, and needs no certificate from the operator. The first version still sent the token with its `/readyz` check; a test that watches the HTTP port through a proxy caught it.

For browsers the HTTP port takes a certificate, and speaks both protocols, told apart by the first byte. A second port was the alternative, but a node has at most three, and health checks and caches already know it by its `http` URL.

## Choices
Of these, only the chosen side was built. The others were rejected by reasoning, not by measurement.

| question | chosen | rejected, and why |
|---|---|---|
| One connection a pair, or several kinds? | Messages and requests share a port, told apart by ALPN, but never a connection. | gRPC or HTTP/2 on one connection: a 2.5 MB segment is 20 ms of a 1 Gbit/s link, and one lost packet of it holds up every heartbeat behind it. |
| How is a hedge's loser stopped? | HTTP/1.1 closes its connection, which also discards a dead one. | With multiplexing, the next request goes down the same dead connection. |
| How is a dead connection noticed? | `TCP_USER_TIMEOUT` of 1.5 s on all but HTTP's connections. Dials start over every 1.5 s, which leaves at most a second between SYNs. | Pings: they cost CPU on idle links, and on saturated cores they take a late process for a dead one and add handshakes to the overload. |
| Who is trusted? | One secret. Each node derives the authority from it and signs itself a fresh key at start. | A certificate file a node: more to hand out and to renew, for nodes that all have the same rights. |
| Clocks | Certificates are issued and checked at one fixed instant. | Real validity periods would expel a node whose clock jumps. |
| Both ends dial at once | Each keeps writing on its own connection, and reads both. | Closing one by a tie-break drops the first messages of an election, which is when it happens. |

## What this gives up
- Whoever has the secret can act as any node. A removed node is not locked out until the secret changes.
- `TCP_USER_TIMEOUT` is Linux's. Elsewhere a black-holed connection lasts until TCP gives up.

## When a detour ends
A detour ended once a direct handshake finished within 100 ms, or three times the probe that had begun it. A handshake takes two round trips, so at 80 ms a detour around a link that had healed could last for ever. One fault at its go-between then deposed a sound coordinator. A fixed 400 ms mends that distance and no greater one. The direct handshake now gets as long as one through the go-between takes, and 100 ms more.
