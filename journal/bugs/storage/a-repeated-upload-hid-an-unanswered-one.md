# A repeated upload hid one that got no answer

**Found by** a review of the fixes to deletion, by a model.

**How it showed.** Only in a test. A gateway answered an upload with 504, and the node was clear of the title at once.

**Cause.** The S3 client sent the upload again by itself, and reported only the second try. The first could still land after the last listing.

**Fix.** The client gets a body that it can't rewind, and the archive repeats uploads itself. Each try with no answer, or with 502 or 504, starts the minute of waiting.

**Test.** `TestArchive`, in "so may one that was sent again".

**Cost.** An upload is tried 5 times in 2 s, and not 10 times.

**Its twin.** A restart forgot that minute, and any upload that was under way. To wait after every start would hold up each deletion that follows one. So a node notes a title on its disk before it uploads any of it, and takes it off once the bucket has answered. The next process waits a minute for the titles that it finds there (`TestAnUnansweredUploadIsAwaitedAfterARestart`, `TestAnUploadThatAPowerCutEndedIsAwaitedForAMinuteOnce`). That costs up to two synced writes an upload, which uploads that run together share. If the disk takes no note, the upload goes on without one, since it may be what frees the disk.
