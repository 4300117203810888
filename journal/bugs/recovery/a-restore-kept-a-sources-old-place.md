# A restore kept a source's old place

- **Found by:** an independent check of recoveries, by a model.
- **How it showed:** The surviving ledger had missed a move, so cold segments got 500.
- **Cause:** A restore left alone every revision that the cluster had.
- **Fix:** It takes the backup's place, name and popularity where they are the later decision.
- **Test:** `TestARestoreTakesASourcesLaterPlace`.
- **Cost:** None.
