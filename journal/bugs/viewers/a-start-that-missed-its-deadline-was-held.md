# A start whose node had no CPU at its deadline was held

- **Found by:** 200 nodes on too few cores, in an independent test by a model.
- **How it showed:** Starts waited for 20 s, with neither a segment nor a retry hint.
- **Cause:** A start could be refused only between 2.5 and 3 s. A node that did not run then treated it as a viewer who is watching.
- **Fix:** It is refused at the node's next tick. Only ffmpeg, and a request that reached the table too late to ask how its job stands, are still held.
- **Test:** `TestAStartAtANodeThatGetsNoCPUIsRefusedOnceItRuns`.
- **Cost:** Such a start may be refused a moment before its segment comes.
- **Not fixed:** The refusal is as late as the node, and 200 nodes on 5 cores never become ready. Nothing can be done without CPU.
