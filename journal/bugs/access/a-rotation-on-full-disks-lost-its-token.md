# A rotation on full disks lost its token

**Found by** an independent test of an earlier fix, by a model.

**How it showed.** With fewer than two disks taking writes, `wick token rotate --grace 0` revoked the old token, printed no new one, and reported a 401.

**Cause.** That fix gave such a takedown 503, which dropped the reply.

**Fix.** A rotation always gives its token. If it is not final yet, the reply says why in `unsettled`, and the command fails after it has printed the token.

**Test.** `TestARotationThatOnlyOneDiskHasStillGivesTheNewToken`.
