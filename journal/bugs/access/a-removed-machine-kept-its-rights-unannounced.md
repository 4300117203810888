# A removed machine kept its rights, and nothing said so

- **Found by:** a review of the code, by a model, which then showed it on real processes.
- **How it showed:** The cluster file of a removed machine deleted a title.
- **Cause:** All machines share one secret, and only a rotation ends it. That needs a person to copy files, so a removal can't do it.
- **Fix:** In part. `wick remove` and `wick join --replace` say so, and status does until the secret is rotated. The rights remain a known issue.
- **Test:** `TestStatusAsksForARotationAfterARemoval`, and `TestARemovedMachinesFileHasNoRights`, which is expected to fail.
- **Cost:** None.
