# A takedown missed a silent member's long lease

**Found by** an independent test of an earlier fix, by a model.

**How it showed.** The lease was 10 minutes, n3 was cut off, and the others lost their ledgers. After `wick recover --without n3` and a restore, a withdrawal returned at once, and n3 served on. In the opposite mistake, a lease that was set after a recovery was taken for that of the nodes that it gave up, and a withdrawal hung.

**Cause.** That fix ended each lease by the length that the ledger had at the election. A length that a backup or a disk showed later counted only for nodes that were no members. And a disk's length counted even if the ledger had it.

**Fix.** A length that the ledger had lost counts for every node that has not asked this coordinator for a lease, until all have asked or waited it out.

**Test.** `TestALongerLeaseThatTheLedgerHadLostCountsForASilentMember` and `TestALongerLeaseThatTheLedgerHadLostDelaysNothingIfEveryMemberAnswers`.
