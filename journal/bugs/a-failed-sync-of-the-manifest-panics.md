# A failed sync of the ledger's manifest panicked

- **Found by:** a review of the fix for full disks, by a model.
- **How it showed:** The node ended with a stack trace. It lost nothing, since the log has every entry that the ledger lacks.
- **Cause:** Pebble can't tell what its disk then holds, and calls a function that must not return, on its own goroutine and with its locks held.
- **Fix:** Pebble gives the error to its caller if that function does return. It would then delete tables that the failed edit may name, so the folder is first sealed against every change, as by a power cut. The node restarts in place, as it does after rot, and keeps its ledger.
- **What lost:** A sync that has failed can't safely be repeated, and to block there would hang the ledger's close.
- **Cost:** Each of Pebble's operations on files passes one more check.
- **Limits:** If the disk still fails, the new start ends with a panic: sealed, Pebble's opening retried its first flush for ever. A ledger that can't be closed within a minute still ends the process, and so does a failed sync of the folder just as Pebble begins a new manifest.
- **Test:** `TestAFailedSyncOfTheManifestEndsNoProcess`.
