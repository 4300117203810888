# The bench blamed the cluster for its own token

- **Found by:** an independent test of the commands, by a model.
- **How it showed:** The admin token was rotated with no grace during `wick bench`, on a cluster that needs signed URLs. `wick check` then called P3 and P5 broken.
- **Cause:** The signer's 401 was recorded as a node's answer to a viewer.
- **Fix:** The bench ends at once with that reason, and writes no record.
- **Test:** `TestATokenThatSignsNoMoreIsNotTheViewersAnswer`.
- **Cost:** That run's record.
