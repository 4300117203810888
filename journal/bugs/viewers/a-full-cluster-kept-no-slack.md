# A full cluster kept no slack

- **Found by:** a benchmark of real video on sixteen machines, and the simulated evenings.
- **How it showed:** Viewers who were let in stalled for up to 0.7% of their time with no fault, and for 1.1% if one host of three was lost.
- **Cause:** Admission went on overbooking while it refused viewers, so buffers stayed short.
- **Fix:** While a busy cluster keeps refusing viewers, [only 90% may be booked](../../overbooking.md).
- **Tests:** `TestAFullClusterOfRealVideoKeepsNobodyWaiting` and `TestTheLossOfOneHostOfThreeStallsNobody`. The model showed only 0.06% with no fault, and the sixteen machines have not been tried again.
- **Cost:** A full cluster carries 10 to 14% fewer viewers.
- **Still open:** Over six seeds, the loss of a host stalls viewers for 0.3%.
