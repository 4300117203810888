# A firewall forgot the connections between nodes

- **Found by:** an independent test of the core, by a model.
- **How it showed:** All existing connections between three nodes went silent, while new ones worked. The nodes were ready again in 2 s. But a viewer then waited 21 s for a saved segment, cold starts got 503, a change took 31 s, and a sound node lost its read lease.
- **Cause:** Streams of messages end after 1.5 s without an acknowledgement, and HTTP connections after 30 s. A silent request has its node probed, but the answer came on a new stream, so all seemed well. Each of up to 16 idle connections then cost a caller its whole timeout.
- **Fix:** A pool is left behind once a stream to that node has timed out. A connection from a pool gets as long to show life as a dial does, 1.5 s. If its kernel has only sent again in that time, it is closed and its pool is left too. Any request but a `POST` is then made again.
- **Test:** `TestARequestLeavesThePoolThatAFirewallForgot` and `TestNoRequestTriesThePoolOnceMessagesHaveGoneUnacknowledged`. `TestARequestToASlowReaderKeepsItsConnection` guards the reason for the 30 s.
- **Cost:** The first request on such a pool still waits 1.5 s, unless a stream has timed out before it. In a cut of over 1.5 s, a request on a pooled connection now fails as one that must dial always did. A pool that was left holds its sockets for up to 10 minutes. It works only on Linux, and not through a detour.
- **Options that were not taken:** A new path would end the requests that are under way too, in every brief cut. Closing all idle connections would cost handshakes with every node, just when a host has died.
