# An unreadable sector ended a node at every start

- **Found by:** an independent test of the core, by a model.
- **How it showed:** One block of a ledger's table gave `EIO`. The node stayed ready and refused 104 titles. When one of them was played elsewhere it exited, and again at each of 30 starts. The same block read as zeros healed by itself.
- **Cause:** Only a bad checksum counted as damage. Disks mostly report rot as an error of the read.
- **Twin:** A bad block anywhere in a file of the log, even in its unused end, kept the log from opening.
- **Fix:** `EIO` from opening or reading any of the ledger's files marks it as damaged, so it is set aside and copied again. Errors of writes, and a lack of descriptors or memory, don't. The log replaces such a file with a copy that has zeros for the bad blocks, which its checks for rot then judge. If no block can be read, it changes nothing.
- **Test:** `TestAFileThatCannotBeReadAtTheStartIsDamage`, `TestABadSectorThatAReadFindsIsRememberedButALackOfMemoryIsNot`, `TestABlockThatCannotBeReadIsRot`.
- **Rejected by reasoning:** Writing zeros over the log's bad block in place needs a disk that can remap it.
- **Cost:** A read that fails only once costs the node a copy of the ledger. If that befalls every node at once, as on shared storage that goes on taking writes, all of their ledgers are set aside.
