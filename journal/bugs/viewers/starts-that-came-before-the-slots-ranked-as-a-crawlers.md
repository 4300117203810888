# Starts that came just before the slots ranked as a crawler's

- **Found by:** CI, in `TestCommitsRecoverAfterEveryTimeout` and `TestDiskWithNoByteLeft`.
- **How it showed:** A cold start right after an election got 503 after 2.6 s, on an idle machine. The first test failed once in 8 runs. The second passed 86 runs of 86, so that it had the same cause is only likely: it too asks right after an election.
- **Cause:** Starts that nobody vouches for come out of an allowance, which was sized by the slots in service. For the first 200 ms of a term, or until stalled disks report that they are well, those can be none. A request is ranked only once, so it then waited behind all playback.
- **Wrong guesses:** A slower machine, but the tests passed on half of their cores. The kernel's workers for loop devices starving beside the runner's favoured jobs, but busy neighbours changed nothing. A trace of the queue's decisions showed the cause at once.
- **Fix:** The allowance counts the slots of workers that are heard but have a fault, and a guess for the majority that a new coordinator has yet to hear. A guess for every unheard member doubled the allowance when half of the nodes were lost, and a simulated evening then refused a start. It is still refilled only by slots in service.
- **Test:** `TestStartsThatComeJustBeforeTheSlotsRankAsStarts`.
- **Cost:** While workers have faults, a crawler's first burst can be larger by their share.
