# Elections hold back a takedown's event

- **Found by:** an independent test of the core, by a model.
- **How it showed:** One node of five was dead, and the coordinator changed every 20 s. A withdrawal returned after 29 s, and its webhook event came after 110 s.
- **Cause:** The wait for the event lives in the coordinator, and ends with its epoch. A new coordinator knows of no lease that the last one gave, so it allows the dead node a whole one.
- **Fix:** None yet. The event is late, but never early or lost. A fix needs the ledger to record that a takedown holds, which is a new command for every takedown. That was not tried.
- **Test:** `TestElectionsDoNotHoldBackTheEventOfATakedownThatHolds`, which is expected to fail.
