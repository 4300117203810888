# A withdrawn film got a second id

- **Found by:** an independent test of features, and a review of users' reports, by models.
- **How it showed:** `Harbour.mp4` was withdrawn. Once `Harbour.mkv` or a link to its folder was added, the next import gave it another id, under which it played.
- **Cause:** An id depended on the other files in the listing, and on which path to a folder sorted first.
- **Fix:** Links are followed last, and a file that they lead to has one row, with its other paths. Every id that a file can have follows from those, so the import looks for one that the ledger knows. A new hard link to a restricted title's file is passed over. Hard links are not merged at a first import, since libraries use them as titles of their own.
- **Test:** `TestAFileThatWasTakenDownGetsNoSecondID`, `TestALinkNeverTakesAFilesID`.
- **Cost:** Two lookups for each listed file. The ledger forgets a deleted title's path, so a new file of the same name is left out too.
