# A recovery from nothing counts removed nodes

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** Three machines joined, the first three were removed, and every ledger was lost. `wick recover --without n1,n2,n3` refused for want of a majority.
- **Cause:** With no ledger, the members come from the cluster file, and `wick remove` never writes that.
- **Still open:** `TestARecoveryFromNothingCountsNoRemovedNode`. No fix was tried, for lack of time. The refusal now says to edit the files, which the tester showed to work.

To drop the nodes in `--without` from the count would let a wiped minority go on beside a majority that is only cut off. The nodes could instead note the members in `segments/`, or `wick remove` could write the file that it was given.
