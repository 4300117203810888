# A bare majority held needless elections

- **Found by:** fault tests.
- **How it showed:** With no node to spare, each pause of a follower cost an election, and with it all leases.
- **Cause:** A leader stepped down after 750 ms without a majority, though any successor would need the same node.
- **Fix:** If no more than a majority were answering before, it waits for 5 s, unless a node asks to be readmitted. It vouches for nothing meanwhile, as before.
- **Test:** `TestABareMajorityKeepsItsLeaderThroughPauses`, `TestABareMajorityIsBackSoonAfterARestart`.
- **Cost:** Such a leader that turns deaf, just as other nodes return, holds them up for 5 s.
- **Still open:** Starts are late for as long as the needed node is. If it holds up the coordinator for 1.5 s, origins take that for an outage, and refuse viewers who are watching (`TestABareMajorityWithOneSlowNodeRefusesNobodyWhoIsWatching`). In the simulation, a quarter of its packets lost cost no election in a minute, but left gaps of 2 to 2.6 s between commits. A longer wait would delay the refusals of a real outage past 3 s, unless it were kept for those who are watching. That was not tried.
