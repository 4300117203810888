# On full disks, an election dropped viewers who had no ticket

- **Found by:** an independent check of a record of clients' requests, by a model.
- **How it showed:** 8 of 8 such viewers, who moved between two nodes, got 503.
- **Cause:** Only the coordinator's memory said that they were playing on.
- **Fix:** For 16 s after an election on full disks, such a request counts as playing on, unless it is for segment 0 or says that it starts. The new coordinator learns from those who is watching.
- **Test:** `TestAnElectionOnFullDisksDropsNoViewerWhoHasNoTicket` and `TestANewCoordinatorLearnsWhoPlaysOnUnsaved`.
- **Cost:** A client with neither ticket nor CMCD that begins in mid-title just then gets unsaved segments.
- **Rejected:** Having origins tell the new coordinator what they served. The one that served the last segment may be the one that died.
