# A drain was refused while nodes tested their encoders

- **Found by:** an independent test of operators' commands under faults, by a model.
- **How it showed:** After a power cut all five nodes were ready, and `wick drain` was refused for want of two live nodes, in 6 trials of 6.
- **Cause:** A node counts as up once it reports, and it first tests its encoders. On busy cores that ended seconds after it was ready.
- **Fix:** Before the coordinator refuses a drain or a removal, it calls the members that are not up. If those that answer would change the verdict, it waits up to 20 s for their reports. All 6 trials then passed.
- **Test:** `TestNodesThatHaveJustStartedGetTimeToReportBeforeAChangeIsRefused`.
- **Cost:** A new call between members, which older releases don't answer. A refusal takes 2 s longer if a member is silent.
- **Wrong guess:** that the reports were only a moment late. With a fixed wait of 2 s, 2 trials of 6 still failed.
- **Not done:** reporting before the test, as a worker with a fault. Starts would then be refused at once, where they now wait for it. So the status still shows such a node as down.
