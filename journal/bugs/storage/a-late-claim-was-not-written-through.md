# A segment whose claim was late was not written to the archive

**Found by** CI, in a case of `TestArchive`, during which the machine stood still for 0.4 s.

**How it showed.** The bucket never got all the segments that the test had saved. The run's output can't say which was missing, so this cause is inferred. A test that delays a claim fails in the same way, 2 times in 2.

**Cause.** A holder forgot a new copy that no record had named within `SweepAfter`: a minute, and 0.2 s in the test. But the ledger accepts the claim until a sweep has voided it, which is later. The segment then had its two copies, and no object until the keeper's daily pass.

**Fix.** The holder waits for as long as it has the copy and no record names it.

**Test.** `TestArchive/so is one whose claim was late`.

**Cost.** A look-up for each such copy at each poll, until it is swept.
