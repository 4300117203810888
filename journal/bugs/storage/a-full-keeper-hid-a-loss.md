# A full disk on the highest node hid the loss of others

**Found by** an independent test of the core, by a model.

**How it showed.** `under_replicated` was 0 with 115 segments on dead nodes, and those with no copy were never made again.

**Cause.** The highest node that is up counts and mends such segments, and its ledger had stopped.

**Fix.** A node whose disk takes no writes is the keeper only if all are so.

**Test.** `TestANodeWithAFullDiskIsNotTheKeeper`.

**Cost.** None measured.

This goes by the disk of copies. A ledger that stops on a disk of its own is [seen after 10 s](a-node-whose-ledger-stood-still-counted-as-a-holder.md).
