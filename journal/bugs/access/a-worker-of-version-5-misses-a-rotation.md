# A worker of version 5 misses a rotation of the secret (open)

**Found by** an independent test of upgrades, by a model.

**How it showed.** After `wick secret rotate`, the worker logged "certificate signed by unknown authority", and neither worked nor exited. Those of versions 6 and 7 went on.

**Cause.** That program goes on trusting only the authority that it joined under.

**Fix.** None: the fault is in a released program. The upgrade's steps now replace the workers before the rotation.

**Test.** `TestAWorkerOfVersion5WorksOnThroughARotationOfTheSecret`, which is expected to fail.
