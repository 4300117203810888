# A recovery in mid-upgrade failed at its last step

**Found by** an independent test of recoveries and upgrades, by a model.

**How it showed.** `wick recover --accept-loss` exited with "the cluster is being upgraded", though the cluster was recovered. Nodes that it had left out kept their certificates.

**Cause.** Its last request revokes those certificates. That route was not among those that an unfinished upgrade takes, even when there was nothing to revoke.

**Fix.** It is now. It writes only settings, which nodes have taken since cluster version 6. Nodes of version 4 or 5 would apply a revocation as a plain setting, and their ledgers would differ from the others. At first the command therefore failed, and had to be repeated after the upgrade. It now marks those ids as removed, as `wick remove` does under those versions. The mark ends a certificate at once, and the coordinator adds the revocation when the version has risen.

**Test.** `TestARecoveryInMidUpgradeRevokesTheNodesThatItLeftOut`, `TestARecoveryInMidUpgradeThatLeavesNobodyOutSucceeds`, `TestARecoveryInMidUpgradeFromVersion5RevokesTheNodesThatItLeftOut`. The last asked for the revocation itself while it was expected to fail, and now asks for the list by which nodes judge certificates.
