# A worker gave up though one of its URLs worked

- **Found by:** an independent test of the core, by a model.
- **How it showed:** With two of three `--join` URLs switched off, 3 of 60 workers exited after 30 s.
- **Cause:** Each try drew one URL at random, and a silent one cost 5 s. A URL that led to no member ended the worker at once.
- **Fix:** Each try asks them all, and draws among those that answer.
- **Test:** `TestOneURLThatWorksIsEnoughToJoin` and `TestAWorkerGivesUpAtOnceOnlyIfNoURLCanBeAMembers`.
- **Cost:** One request to each URL for each try, and a second of waiting if any is silent.
