# A start that had waited for room was late, and not refused

- **Found by:** an independent check of a record of clients' requests, by a model.
- **How it showed:** `master.m3u8` was held for 2 s while the disks recovered. Six of eight starts then took over 3 s.
- **Cause:** A ticket's age counts towards the first segment's deadline only up to 0.75 s, since more may be the player's own delay.
- **Fix:** The node remembers how long it held the viewer for room, and counts that.
- **Test:** `TestAWaitForRoomCountsTowardsAStartsTime`.
- **Cost:** Such a viewer gets a refusal where it would have had its segment a little late.
- **Still open:** The segment is asked of another node. The ticket would have to carry the wait, and that node could not tell the first request from an early seek.
