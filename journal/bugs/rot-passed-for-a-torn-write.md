# Rot passed for a torn write

- **Found by:** reasoning, when the log's extent was added.
- **How it showed:** In a test, the last record rots and a power cut loses the extent, which is not synced. The node then counts as a witness without entries that it acknowledged.
- **Cause:** Nothing durable said that the last write had been finished.
- **Fix:** Each write puts a shadow of itself into a later block of the same file, under the same sync. A bad last record is restored from its shadow, and a shadow beyond the log's end shows rot. A write of over 64 KiB syncs the extent instead.
- **Why it is safe:** A restored write is whole and was meant to be made, acknowledged or not. A torn write with a torn shadow was never synced.
- **Test:** `TestRotInTheLastRecordsIsNoTornWrite`.
- **Cost:** One more block and one more system call for each write. Older releases take shadows for the remains of a torn write.
- **What is left:** Damage to both a record and its shadow, with the extent lost as well.
- **Rejected by reasoning:** Syncing the extent every time doubles each commit's wait for the disk. Taking every torn write for rot would leave no witness after a power cut.
