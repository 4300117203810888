# Players got a bare 503 from a node that had just crashed

- **Found by:** an independent test of recent fixes, by a model.
- **How it showed:** With 80 ms between nodes, one that was killed and started again gave ffmpeg and browsers 503 after 0.9 s, with no redirect. So it did to a viewer with a buffer who asked for segment 0 of another rung.
- **Cause:** [An earlier fix](warm-starts-were-late-at-a-node-that-had-just-started.md) refused warm starts after any start of the process, but redirected only after a restart in place. It took every segment 0 for a start.
- **Fix:** Those players are redirected however the node was started. Segment 0 with a buffer waits. The wait for a lease now ends at 0.8 s, since a refusal at 0.9 s had only 85 ms to spare.
- **Test:** `TestNoPlayerIsDroppedWhileANodeGetsItsLeaseAfterACrash` and `TestARefusalForWantOfAFirstLeaseHasAFifthOfItsTimeToSpare`.
- **Cost:** A warm start whose lease comes between 0.8 and 0.9 s must ask again.
