# A passing shortage of memory was saved as a frozen picture

- **Found by:** an independent test of sources and the encoder, by a model.
- **How it showed:** A segment had 98 kB where 436 kB is right, and stayed so.
- **Cause:** Matroska's demuxer answers a failed allocation by going on at the next cluster, and decoders report one as damage.
- **Fix:** The encoder stands between its libraries and glibc's allocator, and notes any failure. That fails the job or the import, whatever it made, and ends the process. The source is blamed only if the process has come to half of its own limit.
- **Test:** `TestPassingShortageOfMemoryFailsTheJobButNotItsSource`.
- **Cost:** None. With a C library other than glibc, nothing is noted.
