# A slow store held up other titles' subtitles

- **Found by:** a reading of the manual's limits on large sidecars, by a model.
- **How it showed:** One title's subtitle file of 512 KiB trickled from its store. Another title's, on a local disk, gave no segment for as long as that lasted.
- **Cause:** A node parses one large file at a time, and read the file within that turn.
- **Fix:** It reads first, and takes the turn only to parse. Each file is still read once, however many segments wait for it.
- **Test:** `TestALargeSubtitleFileOnASlowStoreDelaysNoOther`, which hung before.
- **Cost:** A node may hold 64 MiB of such text, in place of 16. Others wait again once the slow files come to that much. The slow title's own first segment waits for its store, as its video does.
