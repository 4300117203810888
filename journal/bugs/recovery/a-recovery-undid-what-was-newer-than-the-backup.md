# A recovery undid what was newer than the backup

- **Found by:** a review of the code, by a model, which then showed it on real processes.
- **How it showed:** Every ledger was lost. After the restore, a title that was withdrawn since the backup played, and a revoked key and token worked.
- **Cause:** Only deletions were noted in `segments/`.
- **Fix:** Each node also notes every withdrawal, date, token and key there, with its place in the log. A recovery ends only once the latest notes are taken in. A title that the ledger lacks gets its restrictions when it is imported.
- **Test:** `TestWhatOnlyTheDisksKnowStaysDownAndRevoked`, `TestWhatADiskRemembersHoldsForTitlesThatAreImportedLater`, `TestOnlyTheLatestNotesCount`.
- **Cost:** Each such change has every node read the catalogue's listings and write a note, in at most a tenth of its time. It needs cluster version 4. The note follows the change by a moment, and one whose node is down when the recovery ends is taken in [when that returns](snapshots-overwrote-the-disks-notes.md).
