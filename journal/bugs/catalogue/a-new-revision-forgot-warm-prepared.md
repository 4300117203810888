# A new revision forgot `wick warm --prepared`

**Found by** two independent tests, of storage and of players, by models.

**How it showed.** After `wick warm ID --prepared`, a new master or an added track was not warmed, and pruning took the title. If the old revision was deleted meanwhile, `--wait` never returned. No such warming sent `title.warm`.

**Cause.** A plain warming is kept with the title, and each new revision is pinned by it. A prepared one had only its revision's pin. Pruning guessed at it from when that pin was last decided.

**Fix.** The title keeps both wishes, and they move, end and are announced alike. The ledger now also refuses to prune a title that was warmed in this way while its source was being verified. A fault of such a title is checked as promptly as that of any pinned one.

**Cost.** Each new master of such a title has its prepared ladders made at once, ahead of prewarm.

**Tests.** `TestAPinOfPreparedLaddersFollowsItsTitleUntilThatIsCancelledOrTakenDown`, `TestATitleThatWasWarmedForItsPreparedLadderKeepsItsCopiesInANewRevision`, `TestATitleIsWarmOnceThePreparedLadderThatWasAskedForIsSaved`.
