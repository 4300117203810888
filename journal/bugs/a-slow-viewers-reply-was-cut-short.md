# A slow viewer's reply was cut short

- **Found by:** a check of the journal and the manual against the promises, by a model.
- **How it showed:** With `--reply-memory` and the disk both full, a reply that had taken 4 s ended early, after its 200. So did one whose spooled bytes rotted.
- **Cause:** The outbox dropped the segment to make room, and the reply had no other way to its bytes.
- **Fix:** A saved segment can always be fetched again. A reply that finds its bytes gone waits for room, fetches them and goes on from its offset. Its time for sending starts anew for the rest.
- **Test:** `TestASlowReaderGetsItsWholeReplyThoughMemoryAndDiskAreFull`, and `TestBodiesArriveWholeAndInOrder` on real sockets. Two tests that required the cut now require the whole segment.
- **Cost:** Such a reply may fetch its segment once every 4 s. It is still cut if no copy can be had or made within 30 s.

## A node that turned unready behind the front
- **How it showed:** A restart, or an election of over 1.3 s, cut the replies under way. nginx takes a reply as fast as the node sends it, so this was mostly met without the cache.
- **Cause:** HAProxy ended every session of a node that failed its check, which is how it [moved held requests](../front.md).
- **Fix:** A node that answers the check with 503 is only drained. With each such answer it hangs up on the front's requests whose replies have not begun, so those move as before. A node that does not answer still loses all its sessions.
- **Test:** `TestAReplyUnderWayOutlastsItsNodesReadiness`, `TestAnUnreadyNodeHangsUpOnlyOnWhatTheFrontCanSendElsewhere` and `TestAFailedCheckHangsUpOnTheFrontsRequests`.
- **Cost:** Behind the new front, a node of 0.3 that turns unready keeps the requests that it holds, unless it hands them back with a 425.
- **Rejected:** A 425 in place of the hang-up. HAProxy turns that into a final 503 when no node is ready.
- **Still open:** A node that stops closes its port before its last replies end, and HAProxy takes it for dead (`TestAReplyUnderWayOutlastsItsNodesPort`). A restart first waits up to 5 s for them. No fix was tried, since keeping the port open would slow every stop.
