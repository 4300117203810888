# Subtitles for DASH took gigabytes

- **Found by:** an independent test of clients, by a model.
- **How it showed:** Two requests for a segment with 3,000 overlapping cues took a node to 1.6 GB.
- **Cause:** MP4 repeats each cue in every sample in which it shows, and each request built all 288 MB in memory.
- **Fix:** The samples are put together as they are read. The bytes are the same, since caches keep them.
- **Test:** `TestOverlappingCuesTakeLittleMemory`, `TestBoxedSubtitlesAreTheSameFromAnyOffset`.
- **Cost:** They are put together twice, once for the `ETag`.
