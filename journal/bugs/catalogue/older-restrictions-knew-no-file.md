# Older restrictions knew no file

- **Found by:** a review of an earlier fix, by a model.
- **How it showed:** After the loss of every ledger, a folder's import aired a film that had been withdrawn before cluster version 7. A film that had been deleted then aired as soon as its folder was renamed.
- **Cause:** The ledger notes a title's files when it is restricted or deleted, and earlier versions did not.
- **Fix:** Disks and backups get the files of any restricted title from its living revisions. A deleted one has only its id, so a new file is passed over if its name ends that id and is the only such in the listing.
- **Test:** `TestTheDisksKnowTheFileOfATitleThatAnEarlierReleaseRestricted`, `TestAFilmThatAnEarlierReleaseDeletedStaysSoInARenamedFolder`.
- **Cost:** Another film with that name is passed over too, and needs a row of its own. An import with new files walks the deleted ids once.
