# An unfinished restore held things up

- **Found by:** a review of the code, by a model, which then showed it on real processes.
- **How it showed:** A failed restore stopped eviction for good. A stalled upload hung the next restore. A killed node kept the unpacked backup.
- **Cause:** Only success cleared the setting that holds eviction, the upload was read under the lock, and nothing emptied `scratch/`.
- **Fix:** The setting names a process, and counts only while that runs. A failure clears it. An upload is unpacked before its turn, and ends after a minute of silence. A node empties `scratch/` when it starts.
- **Test:** `TestAFailedRestoreEnds`, `TestNothingIsSweptWhileABackupIsRestored`, `TestAStalledUploadHoldsUpNoOtherRestore`, `TestANodeThatStartsRemovesAnUnpackedBackup`.
- **Cost:** None.
