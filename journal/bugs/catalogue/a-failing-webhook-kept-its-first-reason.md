# A failing webhook kept its first reason

- **Found by:** an independent test that followed other systems' bug reports, by a model.
- **How it showed:** A receiver was down, and then answered 401. `wick webhook list` went on saying "connection refused".
- **Cause:** The first reason was kept for as long as any event failed, to spare the log a commit for each failure.
- **Fix:** The latest reason is written, at most every 5 s.
- **Test:** `TestAFailingHookHasItsLatestReason`, `TestReasonsThatAllDifferCostFewCommits`.
- **Cost:** A receiver whose failures all differ costs a commit and a line of the log every 5 s.
