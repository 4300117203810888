# A copy's backup released and replaced the original's titles

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** A test cluster was filled from production's backup. Restoring its backup into production released, decrypted and replaced titles there.
- **Cause:** The first restore had linked the copy's log after production's, so its decisions counted as later.
- **Fix:** Of a title that the cluster has, only another cluster's deletion counts, and withdraws it. Another newest or live revision refuses the restore. The links of that cluster's merges are dropped.
- **Test:** `TestACopyOfTheClusterDecidesNothingAboutItsTitles`.
- **Cost:** A cluster that restores another's backups again and again no longer follows its changes to titles, which the manual never promised.
