# A takedown was on one disk when it returned

- **Found by:** an independent test of recoveries, by a model.
- **How it showed:** Every node was killed as a withdrawal returned. The ledgers and the answering node's disk were lost, and the title played again.
- **Cause:** A takedown waited only for the file of the node that answered.
- **Fix:** It asks every member that is up to write its file. After 1 s two files are enough. After 5 s it returns with a warning in the log, since a deletion must work on full disks.
- **Test:** `TestATakedownReturnsOnlyOnceTheOtherDisksHaveIt`.
- **Cost:** One more call to each member for each takedown, and up to 1 s if a disk hangs.
