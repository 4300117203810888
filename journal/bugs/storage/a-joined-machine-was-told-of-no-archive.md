# A joined machine was told of no archive

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The command that `wick join --remote` printed had no `--archive`, so the new node never evicted.

**Cause.** It repeated only the flags that it was given.

**Fix.** The cluster's status has the answering node's archive, and the command adds it.

**Test.** `TestAMachineThatJoinsIsToldToGiveTheOthersArchive`.

**Cost.** One field.
