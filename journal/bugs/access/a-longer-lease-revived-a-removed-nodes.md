# A longer lease revived that of a removed node

**Found by** an independent test of the core, by a model.

**How it showed.** A dead node was removed, and its lease ended. After `wick lease 1h`, takedowns waited for it again.

**Cause.** The leader keeps the time of each grant, and measured all of them against the present length.

**Fix.** A former member is left out once the ledger says that its lease has ended.

**Test.** `TestALongerLeaseDoesNotReviveThatOfARemovedNode`.

**Cost.** None.
