# An old ledger beside newer disks never served

- **Found by:** an independent test of recoveries, by a model.
- **How it showed:** The ledgers went back to before an upgrade, and one member was dead. The others gave 503 until it was removed by force.
- **Cause:** A node serves only once it has merged its disk. That needed a higher version, which waited for the dead member.
- **Fix:** After 10 s such a node raises the version without the members that are down, if a majority reads it.
- **Test:** `TestOnlyAnUpgradedMajorityMayRaiseTheVersionWithoutADeadMember`.
- **Cost:** If such a member returns with an older program, it stops and asks for its upgrade.
