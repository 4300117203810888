# A late promotion was applied in part

- **Found by:** a review of the design, a test of the catalogue and a check of recorded requests, each by a model.
- **How it showed:** A promotion with an old place got 412 and still deleted the reviewed revision, or got 200 and aired one that its sender never saw. A promotion and a discard with one place both got 200 in 46 tries of 100. A discard's 412 said that the other titles were discarded, and none was.
- **Cause:** Each row of a command met the place by itself. The edit yielded in silence, a revision's deletion was never checked, and a new revision refused the whole entry.
- **Fix:** From version 7 a title's media is [judged once](../../whole-changes.md), before any rule writes. The same test found that a pin which raced with a new revision warmed the old one, and that later keys stopped a deletion.
- **Test:** `TestALateChangeWithAPlaceDoesWhatItsAnswerSays`, `TestADeletionDoesNotYieldToLaterKeys`.
- **Cost:** A promotion, or the deletion of an old revision, gets 412 after any later change of that title's media. Each row reads its listing once more.
