# Deleting old revisions said nothing of a lost one

- **Found by:** a review of deletions after a recovery, by a model.
- **How it showed:** `delete --old-revisions --wait` said that the last copy was gone, while the archive or the disks had a revision that only a lost ledger knew.
- **Cause:** The wait covered only the revisions that the ledger could name.
- **Fix:** The command then asks the archive and the nodes for the title's unknown tracks. If there are any it fails, and says where. It [erases none](deleting-old-revisions-erased-a-newer-master.md), since wick can't tell whether such a revision is old.
- **Test:** `TestDeletingOldRevisionsErasesOrNamesOneThatOnlyTheArchiveKnows`, `TestTheNodesThatHoldALostRevisionAreNamed`, and `TestTheDeletionsOfATitleSayWhereItsLostRevisionsAre` for the route.
- **Cost:** One listing for each title and folder.
