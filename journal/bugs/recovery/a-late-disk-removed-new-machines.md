# A disk that returned after a recovery removed new machines

- **Found by:** an independent test of recoveries, by a model.
- **How it showed:** A lost ledger had added and removed n4 and n5. After the recovery two other machines got those ids. A given-up node returned, both were removed by force, and their segments lost both copies.
- **Cause:** A revocation names only an id. A restore compared addresses too, but a disk has none.
- **Fix:** Each join has a random name, which backups and disks keep. The revocation of a member counts only if its source has that name. Addresses would miss a machine that joins again.
- **Test:** `TestARemovalHitsNoLaterMemberThatWasGivenTheSameID`.
- **Cost:** One more entry for a join. The removed machine's file stays good under the shared id, as it was since the recovery, and the log says so. Joins before cluster version 8 have no name.

**Ended** when [a removal came to name its machine](../../revocations.md#machines). The rest of this page is about the design before.
