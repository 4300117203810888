# A restore removed new machines that had old ids

- **Found by:** an independent test of recoveries, by a model.
- **How it showed:** After a return to snapshots, two new machines got the ids of removed ones. A restore took them out, and said nothing.
- **Cause:** A revocation names only an id.
- **Fix:** The restore is refused, and names them, if the backup has another address for that id. A machine with the same address and id is still taken out.
- **Test:** `TestARestoreRemovesNoOtherMachineUnderAReusedID`.
- **Cost:** The operator must remove those members first, and join them again.
