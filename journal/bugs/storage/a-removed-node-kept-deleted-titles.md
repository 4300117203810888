# A removed node's folder kept titles that were deleted later

**Found by** a review of the design, by a model.

**How it showed.** After `wick remove` the folder still had every copy, and no deletion reached it.

**Cause.** The node left as soon as no record named it, a minute before its sweep.

**Fix.** A draining node sweeps at once, and `wick remove` waits until it stores nothing. It goes on, and says so, if nothing is deleted for 30 s. To erase at the exit would be simpler, but a node that has left can't ask the holders whether its copies are spare.

**Test.** `TestADrainedNodeDeletesWhatItHandedOnAtOnce` and `TestADeletedTitleIsInNoRemovedNodesFolder`.

**Cost.** A removal takes a few seconds more, and as long as the holders need to read their copies back. The status has a new field.

## A node that is removed while down
Nothing can reach that disk, so no fix can erase it. But `--wait` said that the last copy was gone.

**Fix.** A removed node's folder counts as [lost](a-folder-that-was-away-counted-as-erased.md), unless the node itself found it empty just before it left. For that it rewrites its packs, which could keep the bytes of swept copies, and takes no copy once it is marked for removal.

**Test.** `TestADeletedTitleIsInNoRemovedNodesFolder` now requires that `--wait` fails and names the node. Also `TestARemovedNodesFolderIsLostUnlessTheNodeFoundItEmpty` and `TestANodeThatIsBeingRemovedIsEmptiedOnlyWithNoByteLeftAndStaysSo`.

**Cost.** A removal waits up to 5 s for that answer. One that is cut short by an election may leave an empty folder listed as lost.

## A node that is removed during an upgrade
**Found by** an independent test of storage, by a model. A coordinator of 0.3 never asks whether the folder is empty, so an upgraded node's clean removal left a lost folder.

**Fix.** Until the cluster's version is 4, a node that is marked for removal says so itself, and notes its folder again if the removal is called off. To note no folder before version 4 would be simpler, but would forget a dead node's.

**Test.** `TestARemovedNodesFolderIsLostUnlessTheNodeFoundItEmpty`.

**Cost.** The node has only the 2 s between its mark and its removal. If it is not empty by then, its folder counts as lost.
