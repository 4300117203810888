# A restart on a full disk cut replies short

- **Found by:** an independent test of recorded runs, by a model.
- **How it showed:** 150 slow viewers were owed more bytes than the disk had free. `wick restart` cut 28 to 51 of their replies short, took the disk through the ledgers' reserve to nothing, and reported success.
- **Cause:** The old process wrote the rest of every reply to a file with no bound, and dropped the connection at the first error.
- **Fix:** The rests may take half of the room beyond the reserve, in the node's folder or else the temporary one. A rest that passes that, or meets an error, moves to a file in memory, up to `--reply-memory` for all.
- **Test:** `TestARestartKeepsInMemoryWhatTheDiskHasNoRoomFor`.
- **Rejected by reasoning:** Letting the other replies end in the old process would keep new viewers waiting for the slowest old one. Memory with no bound could end the node, and with it every reply.
- **Cost:** On a full disk, up to `--reply-memory` more until the slow viewers have their bytes.
- **Left:** Replies beyond both bounds are still cut, as `TestARestartCutsNoReplyThatFitsNeitherTheDiskNorTheMemory` shows. Handing over a segment's key and offset would cure that for plain HTTP, but the rests lie below TLS.
