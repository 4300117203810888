# On two hosts, one stalling disk stalled every viewer

- **Found by:** an independent test of the core, by a model.
- **How it showed:** The only node of the second host had a disk that stalled for 3 s at a time. Viewers at the other nodes stalled for 4 to 17% of their time, beside idle slots. With that node dead, nobody stalled.
- **Cause:** Each save waited 2 s for the other host before it settled for one, and the queue counts a lease's slots until its save has ended.
- **Fix:** Once a save has waited in vain for a node that is degraded, later ones give it 100 ms, until it is well again.
- **Test:** `TestViewersWaitOnlyOnceForAHostThatKeepsStalling`.
- **Cost:** More segments have both copies on one host while that lasts, until repair moves one.
- **Rejected:** The short wait for any degraded node. One that loses packets takes most copies within 2 s, and would get none.
- **Not done:** Freeing a lease's slots when its encode ends. A node that can't save would then look empty, and attract every job.
