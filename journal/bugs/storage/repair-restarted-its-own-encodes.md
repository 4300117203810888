# A repair round that ended restarted its own encodes

**Found by** an independent test of this round's fixes, by a model.

**How it showed.** A rebuild at the lowest priority began again every 30 s, so a slow one never ended.

**Cause.** A round that stops waiting tells the coordinator that it has left. The queue took that for a viewer's hang-up, and raised the job to lookahead. A lowered encoder can't be raised, so it was started afresh.

**Fix.** A leave changes a job's rank only if a viewer's request for it is live.

**Test.** `TestARestoreGoesOnUndisturbedWhenRepairStopsWaiting`.

**Cost.** None.
