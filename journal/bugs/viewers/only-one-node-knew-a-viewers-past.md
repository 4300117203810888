# Only one node knew that a viewer had waited, or was playing

- **Found by:** a reading of the code, by a model.
- **How it showed:** A viewer who had waited 2 s at `master.m3u8`, for room or through an election, could take 4.5 s to start with no refusal. On a full cluster, a viewer of saved segments who reloaded at another node counted as new.
- **Cause:** Both facts were kept at the origin that saw them, and the wait through an election nowhere.
- **Fix:** From cluster version 8 the ticket states the wait. While slots are short, origins tell the coordinator who fetches saved video.
- **Test:** `TestAWaitForRoomCountsAtAnotherNodeToo`, `TestAWaitThroughAnElectionCountsTowardsAStartsTime`, `TestAReloadAtAnotherNodeKeepsItsLadder`.
- **Cost:** Until the version rises, no node counts a wait for room. On a full cluster, each request for saved video adds 9 bytes to a heartbeat and an entry to a map at the coordinator.
- **Not fixed:** A seek without CMCD to just after a saved segment. No ticket can prove it, since its viewer may have had that segment from a cache or another node.
