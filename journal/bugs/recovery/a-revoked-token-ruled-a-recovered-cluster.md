# A revoked token ruled a recovered cluster

- **Found by:** an independent check of recoveries, by a model.
- **How it showed:** The surviving ledger had missed a rotation. The old token deleted a title, and reopened a withdrawn one by restoring a backup of its own.
- **Cause:** Only rotations asked for the cluster file.
- **Fix:** Until the restore, the admin token alone only reads, and gets no key, signed URL or backup. Over https, a header that derives from the secret shows that the caller has the file.
- **Test:** `TestADraftObeysOnlyTheClusterFileAndDestroysNothing`.
- **Cost:** After a recovery, `wick ledger restore` needs `--cluster`, as the manual always had it.
