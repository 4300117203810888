# Passing faults broke titles

- **Found by:** an independent check of sources and a review, by models.
- **How it showed:** An empty mount point, a wrong clock, a temporary redirect or four seconds of ignored ranges gave 500 for 30 s. A server that sent part of a range was refused, and so was a bucket outside `AWS_REGION`.
- **Cause:** Every answer that was not expected counted as lasting, and the region was given to the client for all buckets.
- **Fix:** Those faults now pass, if the source has been read before. An import still fails at once. A read goes on where a reply ends. A bucket is looked for in the node's region, and then in the one that its refusal names.
- **Test:** `TestBriefFaultsAreWaitedOut`, `TestMissingFileAndMissingFolder`, `TestWrongClockPasses`, `TestShortReplyIsReadOn`, `TestBucketInAnotherRegionIsRead`.
- **Cost:** If such a fault does last, as when a folder's only file is deleted, viewers get 503 and not 500. One more request for each bucket after a node starts.
