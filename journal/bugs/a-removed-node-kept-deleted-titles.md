# A removed node's folder kept titles that were deleted later

**Found by** a review of the design, by a model.

**How it showed.** After `wick remove` the folder still had every copy, and no deletion reached it.

**Cause.** The node left as soon as no record named it, a minute before its sweep.

**Fix.** A draining node sweeps at once, and `wick remove` waits until it stores nothing. It goes on, and says so, if nothing is deleted for 30 s. To erase at the exit would be simpler, but a node that has left can't ask the holders whether its copies are spare.

**Test.** `TestADrainedNodeDeletesWhatItHandedOnAtOnce` and `TestADeletedTitleIsInNoRemovedNodesFolder`.

**Cost.** A removal takes a few seconds more, and as long as the holders need to read their copies back. The status has a new field.

**Still open.** Nothing can reach the disk of a node that is removed while down.
