# Two pauses in a row passed for a lost majority

- **Found by:** a reading of the code, by a model.
- **How it showed:** A node that stood still twice gave its viewers 503, with every voter up.
- **Cause:** Only the latest pause is excused, and on waking the node judged its requests before it had read its link.
- **Fix:** After a pause it sends a heartbeat at once, and listens for up to 125 ms before it judges any request.
- **Test:** `TestANodeThatPausesTwiceBeforeItReadsItsLinkRefusesNobodyWhoIsWatching`.
- **Cost:** A refusal that falls due in a pause comes up to 125 ms later.
- **Rejected:** Excusing every pause. A node that stutters behind a cut would never send its viewers elsewhere.
- **Not fixed:** A node that runs, but for want of CPU reads nothing for 2.5 s, sees just what one that is cut off does.
