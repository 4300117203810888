# Slow commits passed for a lost majority

- **Found by:** a check of the journal and the manual against the promises, by a model.
- **How it showed:** A viewer who was watching got 503 once a commit had taken 6.5 s, though a majority answered the coordinator all the while. It got one after 2.5 s if the slow commit was a new leader's first.
- **Cause:** An origin timed an outage from the last commit. And a leader says nothing to origins before its first commit.
- **Fix:** Such a viewer waits for as long as a majority answers the coordinator, or consensus has a newer leader, unless the disks are reported to take no writes. Unsaved bytes still end 6.5 s after the last commit.
- **Test:** `TestAMajorityThatAnswersIsWaitedForUnlessItsDisksHang`, `TestAWatcherOutwaitsANewLeadersFirstCommit` and `TestANodeThatPausedDoesNotTakeASlowMajorityForALostOne`.
- **Cost:** A seek without CMCD to just after a saved segment waits with them.
- **Rejected:** Unsaved bytes for as long as a majority answers. `TestCommitsRecoverAfterEveryTimeout` then failed 24 runs of 36, since `wick check` counts a majority whose disks hang as lost.
- **On the way:** An earlier fix had a node listen for 2.5 s before it gave the majority up, and counted that from the end of its own pause. That held a paused node's viewers for a second longer, and `TestANodeThatPausedStillNoticesAnOutage` had been loosened to match. The two times are now apart: 2.5 s without a commit, of which the node has listened for 1.5 s. The test has its first limit again.
