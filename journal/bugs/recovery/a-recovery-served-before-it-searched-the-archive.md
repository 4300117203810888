# A recovery served before it had searched the archive

- **Found by:** reading the restore, for ways to save a segment under a second hash.
- **How it showed:** A viewer could have an evicted segment encoded and saved anew while the restore was still listing the bucket. With `--no-backup`, nothing listed it at all.
- **Cause:** The cluster was reopened first, to spare viewers the wait.
- **Fix:** Both ways out of recovery mode search first.
- **Test:** `TestARecoveredClusterServesOnlyOnceItHasSearchedItsArchive`.
- **Cost:** A recovered cluster stays closed for one listing of its archive, which is a request for each 1,000 objects.
