# A clone without its archive exited with success

- **Found by:** an independent test of restores, by a model.
- **How it showed:** A restore of another cluster's backup [named the archived segments that it lacked](a-clone-dropped-archived-segments-unsaid.md), but exited with 0, so a script went on.
- **Cause:** The command only printed that.
- **Fix:** It fails, after doing all the rest.
- **Test:** `TestARestoreFailsIfItLeavesAnotherClustersArchiveBehind`.
- **Cost:** A script that copies titles without their archive now sees a failure.
