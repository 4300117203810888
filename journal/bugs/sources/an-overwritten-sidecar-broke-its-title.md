# An overwritten sidecar broke its title

- **Found by:** an independent test of clients and connectors, by a model.
- **How it showed:** In a bucket that keeps versions, a corrected film and its subtitles were uploaded over the old ones. The old revision's picture played on, and its subtitles got 500.
- **Cause:** Only the film's version was recorded.
- **Fix:** If a sidecar lacks the track's cues, its earlier versions are tried. I first meant to record the version, but that would not help titles that exist, and would go stale at a move.
- **Test:** `TestSidecarsInABucket`.
- **Cost:** It needs `s3:ListBucketVersions`. Each such segment takes a listing, and a new encoder process for each wrong version.
