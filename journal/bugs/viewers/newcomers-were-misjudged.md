# A watcher was taken for a newcomer, and a seek for a watcher

**Found by** an independent test of this round's fixes, by a model.

**How it showed.** A player without CMCD that had three consecutive segments in flight got 503 behind a queue. A seek to a segment whose holders were dead was not refused in 3 s.

**Cause.** An origin took a request for a newcomer's if the segment before was unsaved, though the same player was waiting for that one, perhaps at another node. For a rebuild it did not read the ledger, and took any segment but the first to follow another.

**Fix.** The coordinator names the restated segments whose predecessor is saved by now or waited for, and their requests wait as a watcher's do. A rebuild reads the ledger like any other request. `Waiter.newcomer` decides for both.

**Test.** `TestASegmentThatFollowsAnotherRequestIsNoNewcomers`, `TestOnlyAStartIsRefusedAndWithItsTrueReason` and `TestASeekToALostSegmentIsRefusedIfItIsHeldUp`.

**Cost.** One more field in the coordinator's answers, which older nodes pass over. A seek without CMCD to just after a segment that a stranger waits for is not refused.
