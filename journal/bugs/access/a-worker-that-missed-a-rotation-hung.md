# A worker that missed a rotation hung

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A worker was paused during `wick secret rotate`. It never returned and never exited, even once its token was revoked, so no supervisor replaced it.

**Cause.** A worker learns of a new authority only while the members still accept the old one. It took an unknown authority for an outage.

**Fix.** It exits with the reason, once most members have shown an unknown authority for 15 s. It does not work on: like any worker that starts after a rotation, it needs a new token.

**Test.** `TestAWorkerThatMissedARotationEnds`.

**Cost.** None.
