# A stop cut slow viewers' downloads

- **Found by:** the project's own tests.
- **How it showed:** A node that stopped for good cut every reply that needed over 10 s more.
- **Cause:** The time was fixed, whatever the viewer was doing.
- **Fix:** The stop goes on for as long as a reply is read at 16 KiB/s or more, up to 5 minutes.
- **Test:** `TestAStopWaitsForAViewerWhoKeepsReading`.
- **Cost:** One slow viewer can hold a stop for 5 minutes. The unit and the chart wait that long before they kill a node, also one that hangs.
- **Not fixed:** A viewer who reads nothing for 10 s can't be told from one who has gone (`TestAReplyOutlastsAStopHoweverSlowItsViewer`).
