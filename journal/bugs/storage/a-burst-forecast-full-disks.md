# Ten seconds of the demo forecast full disks

- **Found by:** a run of the README by a model.
- **How it showed:** Status warned that "the disks are full in 34 hours".
- **Cause:** The forecast took any pace, however brief, as the pace of the next three days. The alert waits 15 minutes, and status did not.
- **Fix:** Each node says whether its viewers have been at it for 15 minutes. Until one has, the forecast looks only 6 hours ahead.
- **Test:** `TestAShortBurstOfViewersForecastsOnlyTheNearFuture`.
- **Cost:** None. A horizon in proportion to the burst's length was tried first, and hid the true forecast of a small disk.
