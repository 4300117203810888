# A lost segment of the first release waited for a digest

- **Found by:** a rerun of earlier cases, by a model.
- **How it showed:** Just after an upgrade from 0.1, a lost segment of a small film was refused twice, and came after 5.3 s. The upgrade tests waited for the digest, and so hid it.
- **Cause:** No block was used before the source had a digest, which takes an encode of saved segments on one idle thread. So the segment was made twice, the first time slowly.
- **Fix:** A segment that has a hash on record needs no digest, since it is held to that hash. The first release's encoder now reads at once for such a segment. Later encoders keep decoders between segments, so they still wait. A small sample also gets more threads.
- **Test:** `TestALostSegmentWaitsForNoDigestAndIsHeldToItsHash`. The upgrade tests no longer wait.
- **Cost:** None. A segment that was never saved still waits (`TestANewSegmentOfAnUndigestedTitleWaitsForNoOther`).
