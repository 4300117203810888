# A node that could not write its log counted as up

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** Another program filled one disk of three. The status said "3 of 3 up", and only two tickets fired. One more loss then ended the majority.
- **Cause:** The count was of the nodes that send heartbeats, though the guarantees call a node up only if its disk takes writes.
- **Fix:** A heartbeat says whether the node's log has been stuck for 5 s, or the node follows without a vote. Such a node is left out of `nodes_up` and `wick_cluster_nodes_up`, so `WickMajorityAtRisk` pages, and the status names it.
- **Test:** `TestANodeWhoseLogIsFullSaysThatItHasNoVote`, `TestANodeThatCaughtUpOnAFullDiskKeepsItsPlaceInTheMajority`.
- **Rejected by reasoning:** Going by the disk's fault would page for every disk that has only reached its reserve. A node's own `up` stays true, since commands take it to mean that the node answers.
- **Cost:** None. A full disk whose log still has room counts as up until that is used.
