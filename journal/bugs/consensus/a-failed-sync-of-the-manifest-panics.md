# A failed sync of the ledger's manifest panicked

- **Found by:** a review of the fix for full disks, by a model.
- **How it showed:** The node ended with a stack trace. It lost nothing, since the log has every entry that the ledger lacks.
- **Cause:** Pebble can't tell what its disk then holds, and calls a function that must not return, on its own goroutine and with its locks held.
- **Fix:** Pebble gives the error to its caller if that function does return. It would then delete tables that the failed edit may name, so the folder is first sealed against every change, as by a power cut. The node restarts in place, as it does after rot, and keeps its ledger.
- **What lost:** A sync that has failed can't safely be repeated, and to block there would hang the ledger's close.
- **Cost:** Each of Pebble's operations on files passes one more check.
- **A disk that goes on failing:** The first fix left three panics, which a review of the journal listed. Sealed, Pebble's opening retries for ever, so it now runs on a goroutine that is abandoned, and the start fails with an error. Pebble panics by itself if the folder's sync fails as it changes manifests, so that failure sets the seal and is hidden from it. A ledger that can't be closed within a minute ends the process with a logged reason.
- **Test:** `TestAFailedSyncOfTheManifestEndsNoProcess`, `TestADiskThatGoesOnFailingItsSyncsFailsTheOpeningWithAnError`.
