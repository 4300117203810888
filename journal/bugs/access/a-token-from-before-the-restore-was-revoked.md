# A token from between a recovery and its restore was revoked

**Found by** an independent test of recoveries, by a model.

**How it showed.** A token was made anew after `wick recover --accept-loss`, and before the restore. After a second recovery, a node that the first had given up returned with the old token of that name, and both were revoked.

**Cause.** The log noted where the first recovery ended, and spared only the tokens that were made after that.

**Fix.** It notes where the recovery began, which is the last entry that the given-up node can share.

**Test.** `TestATokenFromBeforeTheFirstRestoreOutlastsWhatThatRecoveryGaveUp`.
