# A late `cluster.json` waits for the restore

**Found by** an independent check of a record of clients' requests, by a model.

**How it showed.** `wick up --catalog` started a recovered cluster that awaited its backup, on a full disk. Room was freed, and 70 s later there was no `cluster.json`. It came only after `wick ledger restore`, so a script that waits for the file before it restores waits for ever. Without `--catalog`, the file came after 60 s.

**Cause.** [The write was repeated](../operating/wick-up-stopped-its-nodes-on-a-full-disk.md) only in `awaitRemoval`, which ran after `importAfterRestore` had returned. By reading, the 60 s are `announce` repeating a call that gets 503.

**Fix.** The write is repeated on a goroutine of its own, whatever `wick up` waits for.

**Test.** `TestALateManifestIsWrittenDuringTheWaitForABackup`, which has no cluster. In the original case, the file comes 1 s after there is room.

## The advice of `wick recover` fell short
It asked for 8 MiB free on a full survivor, and a minute's wait. With exactly 8 MiB it was still refused, since the late `cluster.json` took a block first. With 9 MiB it was refused at 60 s and worked at 70 s: a node with no majority asks for a whole minute for permission to restart. The message and the manual now ask for 16 MiB and two minutes.
