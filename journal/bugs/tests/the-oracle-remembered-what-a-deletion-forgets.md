# The merge's oracle remembered what a deletion forgets

- **Found by:** a long run of `TestRandomLossesAndMergesAgreeWithTheOracle`, in three of about 90,000 histories.
- **How it showed:** Two logs had each chosen a film. A third log knew of the first choice, chose again, and then deleted the title. After a merge of all three, the oracle required the second log's film. The cluster kept its own, withdrew the title, and named it as disputed.
- **Cause:** The oracle was wrong. It let the third log's choice overrule the first, but a deleted title keeps no choice, so no merged backup or disk had it. The cluster did what the manual says for two changes that can't be put in order.
- **Fix:** The oracle's deletion forgets the title's choices too. wick is unchanged.
- **Test:** `TestHistoriesInWhichADeletionForgetsAChoice`.
