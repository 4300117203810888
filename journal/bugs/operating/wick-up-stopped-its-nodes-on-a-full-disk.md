# `wick up` stopped its nodes on a full disk

**Found by** an independent test of the operator's commands, by a model.

**How it showed.** With no byte free under `--data`, the nodes started and became ready. Then `wick up` stopped them and exited, so the machine stayed down.

**Cause.** A failure to write `cluster.json` was fatal, though only outside tools read that file.

**Fix.** If the disk is full, `wick up` says so, goes on, and tries the write again every second. Any other failure still ends it.

**Test.** `TestUpKeepsItsNodesOnAFullDisk`.

**Cost.** On a full disk, a script that waits for `cluster.json` waits until there is room.
