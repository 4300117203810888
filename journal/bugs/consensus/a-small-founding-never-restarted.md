# A cluster that was founded with few of its nodes never restarted

**Found by** an independent test of the core, by a model.

**How it showed.** A file listed seven machines, and `wick found --members` took three. After a power cut, those three waited for ever.

**Cause.** A node takes the file's ids above its highest member for nodes that joined later, and wants a majority of them all.

**Fix.** The founding records the file's highest id, and revokes the ids that it leaves out. A cluster that an earlier release founded so is not changed: take the unused machines out of its cluster files.

**Test.** `TestAClusterThatWasFoundedWithFewOfItsFilesNodesRestarts`.

**Cost.** A machine that was left out joins under a new id.
