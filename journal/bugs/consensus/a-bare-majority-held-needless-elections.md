# A bare majority held needless elections

- **Found by:** fault tests.
- **How it showed:** With no node to spare, each pause of a follower cost an election, and with it all leases.
- **Cause:** A leader stepped down after 750 ms without a majority, though any successor would need the same node.
- **Fix:** If no more than a majority were answering before, it waits for 5 s, unless a node asks to be readmitted. It vouches for nothing meanwhile, as before.
- **Test:** `TestABareMajorityKeepsItsLeaderThroughPauses`, `TestABareMajorityIsBackSoonAfterARestart`.
- **Cost:** Such a leader that turns deaf, just as other nodes return, holds them up for 5 s.

## Viewers who were watching got 503
- **How it showed:** If the needed node held up the coordinator for 1.5 s, origins took that for an outage. In the simulation, a quarter of its packets lost cost no election in a minute, but left gaps of 2 to 2.6 s between commits.
- **Fix:** Only a newcomer is refused for that. Any other request waits while the coordinator still speaks to its node, since a coordinator gives up by itself without a majority.
- **Test:** `TestABareMajorityWithOneSlowNodeRefusesNobodyWhoIsWatching`.
- **Cost:** When a bare majority really loses a follower, those requests get their 503 after 6.5 s, and not 2.5 s. That includes a seek without CMCD to just after a saved segment. `test/witness` allows any request 3 s, and would report them. That breaks the manual's 2.5 s, and is kept: a slow majority and a lost one look the same until then, and the brief forbids dropping playback.
- **Found next, by an independent test of this fix:** A coordinator whose followers' disks hang stays, so watchers waited 30 s and were given a wrong reason. A `HEAD` on full disks waited as long. The wait for a majority now ends at 6.5 s, and a `HEAD` is no watcher (`TestFullDisksRefuseARequestForHeadersAlone`).
- **Rejected:** A longer silence for everyone who may be watching. Within those 3 s it could be 2.5 s at most, which the gaps exceed.
- **Still open:** Cold starts are refused for as long as the needed node is late. That node hears no coordinator meanwhile, and refuses its own viewers (`TestAViewerAtTheSlowNodeOfABareMajorityIsNotRefused`). All nodes turn unready, so the shipped front refuses what takes 2.7 s. Neither can tell the stall from an outage, and no fix was tried.

What is called open above was taken up later: see [unsaved-bytes.md](../../unsaved-bytes.md).
