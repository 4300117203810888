# Full disks failed a restart and a recovery that had worked

**Found by** an independent test of the operator's procedures, by a model.

**How it showed.** `wick restart` waited out its timeout at a node whose `segments` disk was full, and left the later nodes alone. `wick recover --no-backup` ended the recovery and then failed, if every such disk was full.

**Cause.** The restart waited for a node with no fault, and a full disk is one, though the node encodes and serves. The end of a recovery was answered like a takedown, which fails unless two disks have recorded it.

**Fix.** A full disk no longer holds up a restart. The end of a recovery still outwaits the read leases, and gives the disks their time, but does not fail for them. It takes nothing down, and a cluster that loses its ledgers again needs another recovery anyway. A restore may take titles down, so it still asks for two disks.

**Test.** `TestANodeWhoseDiskWasFullAlreadyCountsAsRestarted`, `TestARecoveryWithNoBackupEndsThoughNoDiskHasRoom`.
