# A restart held warm starts too long, and refused some who were watching

- **Found by:** an independent check of recorded requests, and a reading of the code, by a model.
- **How it showed:** With 80 ms between nodes, a warm start at a restarting node took 2 s and was not refused. A player that sent `su` with a buffer could get 503.
- **Cause:** Every start had a cold one's deadline for the read lease. And `su` counted as a start, though players send it until their buffer is full.
- **Fix:** A start whose segment is saved is refused after 0.9 s, by a redirect for browsers and ffmpeg. A request that states a buffer or a deadline is no start.
- **Test:** `TestAWarmStartAtARestartedNodeIsAnsweredInTime`, `TestOnlyAStartIsRefusedWhileARestartedNodeGetsItsLease`.
- **Cost:** In a slow restart, other players get 503 with `Retry-After: 1` for a warm start that would have come late.
