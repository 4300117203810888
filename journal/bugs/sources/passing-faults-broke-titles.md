# Passing faults broke titles

- **Found by:** an independent check of sources and a review, by models.
- **How it showed:** An empty mount point, a wrong clock, a temporary redirect or four seconds of ignored ranges gave 500 for 30 s. A server that sent part of a range was refused, and so was a bucket outside `AWS_REGION`.
- **Cause:** Every answer that was not expected counted as lasting, and the region was given to the client for all buckets.
- **Fix:** Those faults now pass, if the source has been read before. An import still fails at once. A read goes on where a reply ends. A bucket is looked for in the node's region, and then in the one that its refusal names.
- **Wrong guess:** that any empty folder may be a mount point. A film that had a folder to itself was then never called missing.
- **Test:** `TestBriefFaultsAreWaitedOut`, `TestMissingFileAndMissingFolder`, `TestWrongClockPasses`, `TestShortReplyIsReadOn`, `TestBucketInAnotherRegionIsRead`.
- **Cost:** If such a fault does last, viewers get 503 and not 500. A mount point is told from a folder whose only file was deleted by never having changed, so one that once held files still breaks its titles. One more request for each bucket after a node starts.
