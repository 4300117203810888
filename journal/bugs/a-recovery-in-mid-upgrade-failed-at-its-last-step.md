# A recovery in mid-upgrade failed at its last step

**Found by** an independent test of recoveries and upgrades, by a model.

**How it showed.** `wick recover --accept-loss` exited with "the cluster is being upgraded", though the cluster was recovered. Nodes that it had left out kept their certificates.

**Cause.** Its last request revokes those certificates. That route was not among those that an unfinished upgrade takes, even when there was nothing to revoke.

**Fix.** It is now. It writes only settings, which nodes have taken since cluster version 6. Under version 4 or 5 a revocation must still wait, as that of a removed node does, and the error now says what is left to do.

**Test.** `TestARecoveryInMidUpgradeRevokesTheNodesThatItLeftOut`, `TestARecoveryInMidUpgradeThatLeavesNobodyOutSucceeds`. `TestARecoveryInMidUpgradeFromVersion5RevokesTheNodesThatItLeftOut` shows what remains.
