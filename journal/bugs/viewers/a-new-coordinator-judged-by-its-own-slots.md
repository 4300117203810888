# A new coordinator judged viewers by its own slots alone

- **Found by:** `TestWholeClusterReturnsWithAnOldAndAnEmptyDisk`, on shared cores.
- **How it showed:** A viewer who came 0.2 s after a whole cluster had returned got three renditions of four, at a load of 14%.
- **Cause:** Admission began once any slot was known. The nodes that had elected the coordinator were still starting, so it set every viewer against one node's slots. The run left no trace of that, and 42 more runs did not repeat it. A unit test of this order of events gives the same three renditions.
- **Fix:** Admission waits until a majority of the members have reported no fault, as it already did for workers, and for 0.6 s at most.
- **Test:** `TestANewCoordinatorJudgesNoViewerByItsOwnSlotsAlone`.
- **Cost:** After a restart of the whole cluster, a new viewer may wait up to 0.45 s longer.
