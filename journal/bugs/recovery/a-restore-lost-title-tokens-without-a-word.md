# A restore lost title tokens without a word

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** After a recovery and a restore, title tokens that the backup had got 401.
- **Cause:** A revocation leaves no trace, so a token held only if the ledger had it too.
- **Fix:** A token also returns if the disks' latest notes have it. The restore names those that do not.
- **Test:** `TestWhatOnlyTheDisksKnowStaysDownAndRevoked`.
- **Cost:** A token that only the backup has stays dead, since it may have been revoked.
