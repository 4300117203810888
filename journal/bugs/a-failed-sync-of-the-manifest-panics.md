# A failed sync of the ledger's manifest panics

- **Found by:** a review of the fix for full disks, by a model.
- **How it shows:** The node ends with a stack trace. It loses nothing, since the log has every entry that the ledger lacks.
- **Cause:** Pebble can't tell what its disk then holds, and calls a function that must not return, on its own goroutine and with its locks held.
- **Not fixed:** A sync that has failed can't safely be repeated. To block there would hang the ledger's close, so the node could not restart itself in order. To end is the safe answer, and a supervisor starts the node again.
- **Test:** `TestAFailedSyncOfTheManifestEndsNoProcess` is expected to fail.
