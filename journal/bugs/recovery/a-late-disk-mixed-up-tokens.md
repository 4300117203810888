# A disk that returned after a recovery mixed up the tokens

- **Found by:** an independent test of recoveries, by a model.
- **How it showed:** A node that a recovery had given up was switched on. A leaked token that only it knew worked again, and the tokens that had been made anew under their old names were revoked.
- **Cause:** Every disk passed for up to date, though nobody can revoke a token that the cluster does not know. And two tokens of one name were both revoked, even if one was from after the recovery.
- **Fix:** A disk from before a recovery that has ended grants no named token, just as a backup grants none. What either says of a name does not touch a token that the cluster has made since the recovery. If it replaces the admin token, it still revokes those.
- **Test:** `TestWhatReturnsAfterARecoveryRevokesOnlyTheTokensThatItKnewAndGrantsNone`.
