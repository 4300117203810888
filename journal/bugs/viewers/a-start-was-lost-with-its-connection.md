# A start's question was lost with its connection

- **Found by:** CI, in the run of the independent witness.
- **How it showed:** In the first moment of a partial partition, a warm start took 1.05 s, of which 3 ms were its fetch. A cold start at that moment always took 1.1 s longer than its encode.
- **Cause:** The segment had just been saved, so the origin's ledger lacked it, and the origin asked the coordinator. That question went into the dead link. The detour stood after 0.2 s, but a wait was restated only once a second.
- **Fix:** An origin restates every wait as soon as it has a new connection to the coordinator. The delay is now 0.25 to 0.45 s. Barriers were already asked again every 0.2 s.
- **Wrong guess:** that the node was waiting to vouch for its ledger. It had lagged for under 2 s.
- **Test:** `TestAWaitIsRestatedOnceItsConnectionIsReplaced`.
- **Cost:** None to speak of.
