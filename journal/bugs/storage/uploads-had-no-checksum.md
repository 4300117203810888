# A bucket with Object Lock took no upload, and probes piled up versions

**Found by** a review of the code, by a model, and then a run on real processes.

**How it showed.** A mock with Amazon's rule refused every upload. A bucket that keeps versions gained one for each node every 30 s.

**Cause.** Uploads had no `Content-MD5`, and nothing deleted a probe.

**Fix.** Uploads carry it, and a probe deletes its own version if the keys allow.

**Test.** `TestArchive`, in "a bucket with locks takes uploads", and `TestProbesOfTheArchiveLeaveNoVersions`.

**Cost.** An MD5 of each evicted segment.
