# A removal lost its failover if it began at the node that it removed

- **Found by:** an independent test of operators' commands under faults, by a model.
- **How it showed:** `wick remove n5` reached n5 first and moved to n1. When n1 was killed, the command failed, with four nodes of five up.
- **Cause:** It moved with `Client.At`, which gives a client that keeps to one node. The other callers of that do mean one node.
- **Fix:** `Client.MoveTo` changes the node and keeps the failover.
- **Test:** `TestARemovalThatBeganAtItsOwnNodeStillFailsOver`.
