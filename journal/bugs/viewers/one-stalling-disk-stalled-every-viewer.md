# On two hosts, one stalling disk stalled every viewer

- **Found by:** an independent test of the core, by a model.
- **How it showed:** The only node of the second host had a disk that stalled for 3 s at a time. Viewers at the other nodes stalled for 4 to 17% of their time, beside idle slots. With that node dead, nobody stalled.
- **Cause:** Each save waited 2 s for the other host before it settled for one, and the queue counts a lease's slots until its save has ended.
- **Fix:** A save that waits only for the last other host stores a spare copy on its own, which shows that the worker's links are sound. The worker reports that. The queue then frees the lease's slots and its decoder, and does not hedge it. The other host still gets its 2 s for every copy.
- **Test:** `TestAHostThatKeepsStallingGetsItsWholeTimeForEveryCopy`, `TestASaveThatWaitsForAHostHoldsNeitherSlotsNorItsDecoder`, `TestASaveThatWaitsForAHostIsNotStuck`. On three real nodes nobody stalled or was refused, and there were 3 hedges where there had been about 100.
- **Cost:** Cold starts take up to 2.6 s while that lasts. A save that waits over 0.2 s for the last other host writes a third copy, which is swept.
- **Taken back:** The first fix gave a host only 0.1 s once it had missed a save. That ended the stalls, but put both copies of more segments on one host, and so traded one promise for another.
- **Rejected:** Freeing every lease's slots when its encode ends. A node that can't save would look empty, and attract every job.
- **Missed at first:** With two nodes on the slow host, each got 2 s of its own, and 13 starts were refused. They now share one wait (`TestTheNodesOfASlowHostShareOneWait`).
- **Tried:** Never settling for one host while another is live, with 15 s in place of 2. Nobody stalled, but 23 requests of admitted starts were refused, where none had been. No save can use a disk that takes nothing, so that case stays a known issue.
