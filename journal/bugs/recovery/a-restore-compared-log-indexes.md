# A restore compared log indexes

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** Every node returned from a snapshot, and a viewer played. The restore then exited with 0, and left out a withdrawal and three revocations.
- **Cause:** The cluster counted as having seen the backup once its log was longer. Folders that go back in time write other entries under the same indexes.
- **Fix:** Nonces order ledgers (`ledger/trail.go`). They prove whether the cluster has seen the backup, and how far the two logs agree. Each value then takes the later decision, or the stricter one if both sides decided after they parted.
- **Test:** `TestALongerLogIsNoLaterWord`, `TestEachValueTakesTheLaterDecision`.
- **Cost:** From version 4, about 40 bytes in the ledger for each election. A backup from 0.3 that is over 32,768 changes old counts as unseen, so its restrictions are applied again. A snapshot that includes the coordinator's memory goes on in the same term. A restore finds that fork by the remembered nonces, and gives the backup's term another name: `TestARestoreKeepsTheTakedownsOfBothBranchesOfOneTerm`. A new name for every decision would also cover forks that are over 32,768 changes old, and the disks' notes, but every read of a place walks the list of names.
