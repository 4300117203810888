# A restart wrote its list of connections to a full disk

**Found by** an independent test of [the fix for restarts on full disks](a-restart-on-a-full-disk-cut-replies-short.md), by a model.

**How it showed.** With no block free in the node's folder or the temporary one, `wick restart` cut 21 of 30 slow replies, and reported success.

**Cause.** The unsent bytes went to memory, but the list of the connections still went to a file. That write failed, so the next process got no connection at all.

**Fix.** The list is always in memory.

**Test.** `TestConnectionsPassToTheNextProcessThoughNoFolderTakesAFile`.
