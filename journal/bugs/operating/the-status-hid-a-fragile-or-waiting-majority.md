# The status hid a fragile or a waiting majority

**Found by** an independent test of the manual, by a model.

**How it showed.** A fourth machine joined with three nodes, and "nothing needed attention" until its loss stopped the cluster. After a power cut, with one node off and one on a new disk, the third said only that it was catching up.

**Cause.** Nothing counted votes by host. And only the empty node knew that it was empty.

**Fix.** The status names each host that has half of the votes, unless it is the only host. A node with no coordinator asks the others whether they have a log, and gives both ways on. The wait itself is right, since the node that is off may know more.

**Test.** `TestAHostWhoseLossWouldEndTheMajorityIsNamed` and `TestEveryNodeSaysWhyAMajorityWithAnEmptyFolderWaits`.
