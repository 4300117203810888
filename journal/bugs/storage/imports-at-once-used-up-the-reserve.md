# Imports that were sent at once used up the ledgers' reserve

- **Found by:** an independent test of [an earlier fix](an-import-used-up-the-reserve.md), by a model.
- **How it showed:** 8 nodes shared a disk with 128 MiB left. 16 imports of 7,800 titles, each of which fitted alone, took it to nothing. No deletion returned after that.
- **Cause:** Each change was compared with the same measure of the room, which lags by a probe and a heartbeat.
- **Fix:** A change books its cost in the leader's memory before it sends anything, and renews that every second. The booking lapses 10 s after the last renewal, when the measure shows what was taken. A change that fits alone, but not beside the bookings, waits for up to a minute. A leader of version 9 answers 404, which counts as a grant; it gives no measure either. In the same case one import now goes in, 15 are refused, and 84 MB stay free.
- **Test:** `TestChangesThatAreSentAtOnceShareTheRoom`, `TestChangesThatFitTogetherDoNotWait`, `TestAChangeThatStillFitsGetsItsTurn`, `TestALeaderThatKeepsNoBookingsHoldsUpNoChange`.
- **Rejected by reasoning:** Cancelling a booking at the end of its change would hand the same bytes out again until the next measure. Refusing at once would fail the second of two imports in turn, since the first counts twice for some seconds. A booking in the log would need the room that it protects.
- **Cost:** One call to the leader for a change that needs over 1/4,096 of the room, and none for a smaller one. On tight disks a change can wait 10 s after the one before.
- **Left:** A new leader knows no bookings until they are renewed, so for a second after an election it can give the room out a second time.
