# A copy of the folders decided for production

- **Found by:** an independent test of recoveries, by a model.
- **How it showed:** The backup of a test cluster that began from copied folders released, decrypted and replaced production's titles.
- **Cause:** A shared log kept it from counting as a stranger, though it named another cluster.
- **Fix:** The name decides, unless a recovery waits for the backup.
- **Test:** `TestAClusterThatBeganAsACopyOfTheFoldersDecidesNothing`.
- **Cost:** A backup from before the cluster file was replaced counts in full only in a recovery.
