# A claim and a successor crossed

- **Found by:** an independent check of sources, by a model.
- **How it showed:** A master with no digest was patched while it was encoded, and 10 of 240 revisions had segments of both cuts.
- **Cause:** The proof of the patched file compared the saved segments, and missed a claim that was on its way. A lease also kept its finished parts when it was granted again under the new record.
- **Fix:** A claim names its cut, and the ledger refuses one of a file that has had a successor. A successor says how many segments it was compared with, and is refused if there are more. A lease of another cut starts over, and a partner's part of another cut is dropped.
- **Test:** `TestAClaimAndASuccessorNeverCross`, `TestHiddenEditOfAFileWithNoDigestIsNeverRead`.
- **Cost:** It needs cluster version 4, so the race stays open until an upgrade is finished.
