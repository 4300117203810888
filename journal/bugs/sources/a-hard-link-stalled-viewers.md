# A hard link stalled viewers

- **Found by:** an independent check of sources, by a model.
- **How it showed:** A backup made a hard link to a film that had no digest yet. Its viewer stalled for 57 of 120 s.
- **Cause:** The link changed the file's ctime, as a patch would, and the only proof was to encode every saved segment again.
- **Fix:** Each node remembers the hashes of the blocks that it read, and the parts that it made. A segment whose parts were made from blocks that the file still has is not encoded again.
- **Test:** `TestAViewerOfATouchedFileWaitsOnceAndStallsNoOther`. The sample [was given up later](an-edit-beyond-the-sample.md).
- **Cost:** Some memory for each title that is played before its digest. It is not kept on disk, so what a node made before its restart is still encoded again.
