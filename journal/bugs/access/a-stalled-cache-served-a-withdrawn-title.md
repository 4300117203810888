# A stalled cache served a withdrawn title

- **Found by:** an independent test of clients and caches, by a model.
- **How it showed:** The disk of the shipped nginx stalled for 5 s, and a title was withdrawn meanwhile. For 1.5 s after the stall, nginx gave 200 with a year's `max-age`, which would refill a CDN that had just been purged. It took 7 of 18 stalls.
- **Cause:** nginx kept a node's permission for a second from when it *read* it. A takedown waits for 2.25 s from when the node *gave* it. Only a timeout of 100 ms tied the two together, and a worker that wakes reads its sockets before it looks at its timers.
- **Fix:** HAProxy names each second, and that name is in the key of a permission. So a permission serves only requests of the second in which it was asked for, whenever nginx reads it. The name has a random part, so that a clock which is set back revives no permission.
- **Rejected:** `X-Accel-Expires` with a time from the node. It rests on nginx's own clock, which stands still during a stall and can step back. It would also have needed every node to be upgraded first.
- **Test:** `TestAPermissionThatTheCacheReadsLateServesNobody`. A real stall meets an answer on its way only by chance, so the test holds the answer back and lengthens the timer.
- **Cost:** A busy track is asked about once a second, where it was once in one to two. Each second has a small file of its own, so those are now dropped after 2 s and not 10. Both configuration files must be installed again.
