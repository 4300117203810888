# An abandoned upload failed a test's next one

- **Found by:** a run of CI.
- **How it showed:** `TestBucket` got "internal error" from SeaweedFS for its first object, before any of wick's code had run.
- **Cause:** The wait for the server gave up each trial upload after a second. In SeaweedFS [one abandoned request closes the connection that all share](https://github.com/seaweedfs/seaweedfs/pull/10948), and its log had that error. It was not made to happen again.
- **Fix:** No trial upload is given up while the server may still start. A test's own upload is repeated after an internal error.
- **Test:** Every test that uses the server.
- **Cost:** None.
