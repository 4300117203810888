# A crawler that took tickets had an idle cluster refuse viewers

- **Found by:** an independent test of the core, by a model.
- **How it showed:** A client took a ticket for 25 titles a second, and fetched the saved opening of each. The cluster was full for as long as it ran.
- **Cause:** Only bookings without a ticket were put on trial.
- **Fix:** All are. A ticket passes if it is used again at least 2 s later. Each kind has its own share of failed trials.
- **Test:** `TestACrawlerOfSavedSegmentsThatTakesTicketsShutsNobodyOut`.
- **Cost:** Beside such a crawler, a viewer in a saved stretch is booked about 4 s late.
- **Still open:** Until its first trials have failed, the crawler looks just like a flood of viewers.
