# A repeated upload hid one that got no answer

**Found by** a review of the fixes to deletion, by a model.

**How it showed.** Only in a test. A gateway answered an upload with 504, and the node was clear of the title at once.

**Cause.** The S3 client sent the upload again by itself, and reported only the second try. The first could still land after the last listing.

**Fix.** The client gets a body that it can't rewind, and the archive repeats uploads itself. Each try with no answer, or with 502 or 504, starts the minute of waiting.

**Test.** `TestArchive`, in "so may one that was sent again".

**Cost.** An upload is tried 5 times in 2 s, and not 10 times.

**Still open.** A restart forgets that minute: `TestAnUnansweredUploadIsAwaitedAfterARestart`. To wait after every start would hold up each deletion that follows one. A note of the uploads under way would be exact, for a sync before each batch, and was not tried.
