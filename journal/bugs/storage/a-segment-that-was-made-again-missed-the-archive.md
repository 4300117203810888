# A segment that was encoded again missed the archive for a day

- **Found by:** an independent test of storage, by a model.
- **How it showed:** Two nodes died during a 3 s outage of the bucket. Repair encoded their 22 segments again, and none was uploaded, while `wick_archive_pending` was 0.
- **Cause:** The keeper's pass ran at the death, and skipped what had no live holder. The new holders took any copy of a recorded segment for one that was uploaded before.
- **Fix:** A copy also waits for its upload if its record has no live holder, and is not evicted. To repeat the pass until nothing is lost would list the bucket without end for one broken title.
- **Test:** `TestASegmentThatWasLostBeforeItsUploadIsUploadedOnceItIsMadeAgain`.
- **Cost:** A request to the bucket for each such segment, even if it has the object.
