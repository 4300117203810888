# A slow viewer's reply was cut short

- **Found by:** a check of the journal and the manual against the promises, by a model.
- **How it showed:** With `--reply-memory` and the disk both full, a reply that had taken 4 s ended early, after its 200. So did one whose spooled bytes rotted.
- **Cause:** The outbox dropped the segment to make room, and the reply had no other way to its bytes.
- **Fix:** A saved segment can always be fetched again. A reply that finds its bytes gone waits for room, fetches them and goes on from its offset. Its time for sending starts anew for the rest.
- **Test:** `TestASlowReaderGetsItsWholeReplyThoughMemoryAndDiskAreFull`, and `TestBodiesArriveWholeAndInOrder` on real sockets. Two tests that required the cut now require the whole segment.
- **Cost:** Such a reply may fetch its segment once every 4 s. It is still cut if no copy can be had or made within 30 s of getting room.

## That fix held up warm starts
- **Found by:** an independent test of the front, by a model.
- **How it showed:** With a full disk, 64 MiB and 40 slow readers, 23 of 30 warm starts took over 1 s, and the slowest 24.7 s.
- **Cause:** Replies that fetched again stood in the line of first fetches, and each kept its room for 4 s, so the line never emptied.
- **Fix:** They have a line of their own, get only room that no first fetch wants, and give it up within 250 ms when one does. One of them always has room, and their wait for it has no time limit, so they still end.
- **Test:** `TestAFirstFetchDoesNotWaitBehindRepliesThatFetchAgain` and `TestAReplyThatFetchesAgainEndsThoughFirstFetchesTakeAllTheRoom`.
- **Cost:** They fetch more often, and may take one segment more than `--reply-memory`. With a full disk, a first fetch can still wait up to 4 s for each turn of other first fetches, as it could before. `TestAWarmStartWaitsForNoSlowReaderThoughMemoryAndDiskAreFull` shows that.

## A node that turned unready behind the front
- **How it showed:** A restart, or an election of over 1.3 s, cut the replies under way. nginx takes a reply as fast as the node sends it, so this was mostly met without the cache.
- **Cause:** HAProxy ended every session of a node that failed its check, which is how it [moved held requests](../../front.md).
- **Fix:** A node that answers the check with 503 is only drained. With each such answer it hangs up on the front's requests whose replies have not begun, so those move as before. A node that does not answer still loses all its sessions.
- **Test:** `TestAReplyUnderWayOutlastsItsNodesReadiness`, `TestAnUnreadyNodeHangsUpOnlyOnWhatTheFrontCanSendElsewhere` and `TestAFailedCheckHangsUpOnTheFrontsRequests`.
- **Cost:** Behind the new front, a node of 0.3 that turns unready keeps the requests that it holds, unless it hands them back with a 425.
- **Rejected:** A 425 in place of the hang-up. HAProxy turns that into a final 503 when no node is ready.
- **Still open:** A node that stops closes its port before its last replies end, and HAProxy takes it for dead. A restart first waits up to 5 s for them. No fix was tried, since keeping the port open would slow every stop.

## Later
A first fetch no longer waits 4 s. On a full disk, any slow reply now gives up its memory within 250 ms when one waits.

A node that stops now keeps its port open until its replies have ended (`TestAReplyUnderWayOutlastsARestartAndAStop`).
