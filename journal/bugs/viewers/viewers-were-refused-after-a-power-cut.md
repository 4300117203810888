# After a power cut, a busy cluster refused viewers who were watching

- **Found by:** an independent test under load, by a model.
- **How it showed:** Two of three such requests got 503, "no node can make and store this segment", for at least 9 s after every node was ready.
- **Cause:** Jobs were marked as having no worker while all nodes caught up. Only the next offer cleared the mark, and jobs far back in the queue were not offered.
- **Fix:** The queue looks whether a worker is there before it answers from the mark.
- **Test:** `TestAJobThatOnceHadNoWorkerOnlyWaitsItsTurnWhenTheyAreBack`.
- **Cost:** None.
