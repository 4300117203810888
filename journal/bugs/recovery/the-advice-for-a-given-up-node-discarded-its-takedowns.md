# The advice for a given-up node discarded its takedowns

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** The only node that knew of a withdrawal returned after a recovery. The operator started it on an empty folder, as it advised, and the title stayed on air.
- **Cause:** A node of another history can't merge its file of takedowns, and the advice threw that file away.
- **Fix:** The node and the manual say to keep `segments/`, from which the node then merges it. Until the operator does so, the takedowns do not act.
- **Test:** `TestWhatOnlyTheDisksKnowStaysDownAndRevoked` covers a node that returns with only `segments/`.
- **Cost:** None.
