# A repeat hid a date that had lost

- **Found by:** a check of linearizability in an independent test of the core, by a model.
- **How it showed:** A `PUT` with an expiry lost to a later decision, and its node died before it had kept the 412. The title's media was then replaced. The repeat got 200, so its client believed that the title had expired.
- **Cause:** In the repeat the row no longer fitted its title, so its values were never compared. The ledger said that the change had been made, and the row was counted as unchanged.
- **Fix:** If the change is known to have left some value out, the repeat also compares the values of the rows that no longer fit.
- **Test:** `TestTheRepeatOfAChangeThatLostSaysSoThoughItsTitleHasSinceBeenReplaced`.
- **Cost:** None known. A repeat still names no title that has since been deleted.
