# A change was answered with the old title

- **Found by:** an independent test of the core, by a model.
- **How it showed:** At a follower on a slow link, a replacement gave 200 with the old revision, and a withdrawal gave 200 with `available`.
- **Cause:** A failed barrier after the commit was passed over, and the answer was read from the node's own ledger.
- **Fix:** That answer needs a barrier. Without one it is 503, and says that the change was made. No other change reads its answer from the ledger afterwards.
- **Test:** `TestAChangeIsNeverAnsweredWithTheTitleAsItWas`.
- **Cost:** One more barrier for each `PUT` and `PATCH`.
