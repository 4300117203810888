# A deletion after a return to snapshots left a master in the bucket

- **Found by:** an independent test that followed earlier leads, by a model.
- **How it showed:** A title was replaced and evicted, and the nodes went back to snapshots. `delete --wait` succeeded, and the later master's objects stayed.
- **Cause:** Only folders of earlier histories were searched for tracks that the ledger does not know. Snapshots keep the history, and so the folder.
- **Fix:** The folder in use is listed too. Its unknown tracks are marked through the ledger, which refuses that if the title has been undeleted.
- **Test:** `TestArchive/deletion_finds_forgotten_tracks`.
- **Cost:** One more listing for each deleted title, in each of the two passes.
