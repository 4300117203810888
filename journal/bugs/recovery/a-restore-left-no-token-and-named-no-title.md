# A restore left no admin token, and named no title that lacked its keys

- **Found by:** an independent test of the manual, by a model.
- **How it showed:** After a restore of 0.4's backup, `wick token show` failed. Another cluster's protected titles gave 500, with no word before.
- **Cause:** The token was derived from a secret that had ended. Nothing tried the restored keys.
- **Fix:** A new token is drawn, and the restore names those titles.
- **Test:** `TestARestoreLeavesAnAdminTokenIfTheBackupsCameFromAnEndedSecret`, `TestARestoreNamesTheTitlesWhoseKeysItCannotRead`.
- **Cost:** None.
