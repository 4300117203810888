# Restarts and removals failed through a tunnel

**Found by** an independent test of the manual, by a model.

**How it showed.** With both ports of n1 forwarded, `wick restart` and `wick remove n1` failed on a dial of a member's own address.

**Cause.** Those commands call particular nodes, and knew only the direct way to them.

**Fix.** If that fails, the forwarded node acts as a go-between, as members do for each other. TLS still runs from the command to the node that it calls.

**Test.** `TestNodesAreRestartedAndRemovedThroughOneNodesPorts`.

**Cost.** None.
