# A bare majority held needless elections

- **Found by:** fault tests.
- **How it showed:** With no node to spare, each pause of a follower cost an election, and with it all leases.
- **Cause:** A leader stepped down after 750 ms without a majority, though any successor would need the same node.
- **Fix:** If no more than a majority were answering before, it waits for 5 s, unless a node asks to be readmitted. It vouches for nothing meanwhile, as before.
- **Test:** `TestABareMajorityKeepsItsLeaderThroughPauses`, `TestABareMajorityIsBackSoonAfterARestart`.
- **Cost:** Such a leader that turns deaf, just as other nodes return, holds them up for 5 s.
- **Still open:** Starts are late for as long as the needed node is.
