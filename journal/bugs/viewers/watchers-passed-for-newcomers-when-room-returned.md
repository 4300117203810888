# Watchers passed for newcomers when room returned under a new coordinator

- **Found by:** a test of full disks, by a model.
- **How it showed:** Viewers who had been playing unsaved segments got 503 at another node, if slots were short.
- **Cause:** An unsaved segment leaves no record. Origins gave such viewers the benefit of the doubt only while the disks were full.
- **Fix:** They give it for 16 s more, to tickets from before the room returned, and after an election to requests with no ticket.
- **Test:** `TestAViewerOfUnsavedSegmentsPlaysOnWhenRoomReturnsUnderANewCoordinator`.
- **Cost:** In those seconds, a seek without CMCD waits and is not refused.
