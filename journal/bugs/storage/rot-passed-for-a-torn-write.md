# Rot passed for a torn write

- **Found by:** reasoning, when the log's extent was added.
- **How it showed:** In a test, the last record rots and a power cut loses the extent, which is not synced. The node then counts as a witness without entries that it acknowledged.
- **Cause:** Nothing durable said that the last write had been finished.
- **Fix:** Each write puts a shadow of itself into a later block of the same file, under the same sync. A bad last record is restored from its shadow, and a shadow beyond the log's end shows rot. A write of over 64 KiB syncs the extent instead.
- **Why it is safe:** A restored write is whole and was meant to be made, acknowledged or not. A torn write with a torn shadow was never synced.
- **Test:** `TestRotInTheLastRecordsIsNoTornWrite`.
- **Cost:** One more block and one more system call for each write. Older releases take shadows for the remains of a torn write.
- **Rejected by reasoning:** Taking every torn write for rot would leave no witness after a power cut.

## A record and its shadow both rot
- **Found by:** a review of this entry, by a model. The test zeroes both and cuts the power, and the log opened as intact without an acknowledged entry.
- **Cause:** Whatever one sync writes can also be left, in any part, by a power cut during it. So no number of shadows tells all rot from a torn write. Only something that is written after the sync can.
- **Fix:** The extent is synced after every record, before that is acknowledged. We had first rejected this for its cost. Shadows stay, since they mend a record where the extent only reports it.
- **Test:** `TestRotInTheLastRecordAndItsShadowIsNoTornWrite`.
- **Cost:** Each write of the log waits for two syncs: 188 µs in place of 94, on a virtual SSD. Entries that come meanwhile share the next write.
