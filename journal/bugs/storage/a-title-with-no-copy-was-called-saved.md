# A title with no copy was called saved

- **Found by:** two independent tests, of the operator's tools and of the manual, each by a model.
- **How it showed:** After a restore onto empty disks, `wick warm --wait` said "Saved" within a second, and the title's health was `ok`. Ten starts of ten then waited for an encode. Nothing put a premiere ahead of the rest of repair.
- **Cause:** The command, the pin and the health went by the records, and by whether their holders were up. A restore brings records without copies.
- **Fix:** A title's description asks its holders, and so does the coordinator before it takes a pin away, which also holds back `title.warm`. A holder whose last survey missed nothing, and began after the last restore, vouches for all its copies in one small answer. Any other is asked for each. Repair has a further job that makes the lost copies of pinned titles, beside its survey. While copies are short, the status says that its audience holds only after repair.
- **Rejected:**
  - To restore such records as pruned. Everything would then have been right by itself, but a folder that came back later would have had its copies swept, and they may be a film's last. The library would also have stayed cold.
  - To restart the survey at each pin, with the pinned titles first. A service that pins a title every minute would keep a large disk's survey from ever ending.
  - To ask only while the status counts lost copies. That count lags, and a script warms at once.
- **Test:** `TestAfterARestoreWithoutCopiesATitleIsSavedOnlyOnceItHasThem`.
- **Cost:** A title's description reads its records twice, and makes a call to each holder at most once a second. A holder that has just frozen delays it by a second. The premiere shares the slots with the rest of repair, and gets about half.
- **Still open:** What goes by one record, or by the ledger's totals, still counts such a segment: `X-Wick-Start`, `GET /segments/…` and the list of titles. `TestASegmentThatHasLostItsCopiesIsNotCalledSavedOrWarm` shows the first two. Another cluster's backup also has all its segments encoded again, unasked.
