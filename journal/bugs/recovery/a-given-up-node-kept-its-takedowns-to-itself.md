# A given-up node kept its takedowns to itself

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A node that a recovery had given up came back with the only record of a withdrawal. The title played on, and did so for good once the node was emptied.

**Cause.** Each node merged only its own file, and a node in a superseded history can commit nothing.

**Fix.** The coordinator reads the file of any member that says it was superseded, and merges it like its own. A node that is no member any more is not trusted with that.

**Test.** `TestAGivenUpNodeThatReturnsHandsOverItsTakedowns`.

**Cost.** One call between nodes. The operator can't discard such a node's decisions once it has returned.

**Still open.** A folder that is emptied before it has met the cluster takes the last record with it, and nothing is left to read: `TestATakedownOutlivesAGivenUpNodeThatIsEmptiedBeforeItReturns`.

A node that `--members` left out has lost its certificate. Its file has tokens and releases too, so to merge it unasked would give a stolen machine the cluster. The operator hands it in through a new member, and the node's log says so.

To take only the restrictions from such a file is no way out. A folder that alone has a true withdrawal, and a stolen one into which somebody wrote a withdrawal, have the same bytes and the same key, and no surviving record tells them apart. So whatever heeds the first lets a machine that the operator has shut out take any title off air, for good. Only the operator knows which it is. `wick recover` used to say nothing of this, and now names those nodes before it changes anything: `TestARecoveryNamesTheNodesWhoseTakedownsItLeavesOut`.

I later [took its restrictions after all](../../doubts-of-a-recovery.md#the-disk-of-a-node-that-was-left-out), once: `TestANodeThatIsNoMemberAnyMoreHandsOverItsTakedowns`.
