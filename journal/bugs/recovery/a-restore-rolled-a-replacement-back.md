# A restore rolled a replacement back, or took a title off air

- **Found by:** a review of the design and a test of the operator's tools, each by a model.
- **How it showed:** A backup had a staged master, and the cluster had replaced the live one. After the restore viewers got the replaced master, or 404. A title also gave 404 if it had been changed and then staged after the last backup.
- **Cause:** The hold was joined apart from the media, and a replacement decided no hold. A hold on a missing revision hid all others.
- **Fix:** Every decision about the media chooses the live revision too. If that one is lost, the last that is not known to be replaced plays, and `wick status` names the title.
- **Test:** `TestRandomLossesAndMergesAgreeWithTheOracle`, `TestATitlePlaysAsItsBackupHasItIfTheLiveRevisionIsLost`, `TestAReplacedMasterNeverStandsInForALostOne`.
- **Cost:** Cluster version 7.
