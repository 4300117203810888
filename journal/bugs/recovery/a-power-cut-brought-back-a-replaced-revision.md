# A power cut brought back a replaced revision

- **Found by:** an independent test of the core, by a model.
- **How it showed:** For 2.5 s after a restart of a bare majority, new viewers got the cut that the last change had replaced.
- **Cause:** The unsettled end of the log was read for what it takes down, and not for new revisions.
- **Fix:** A new viewer of a title that it replaces waits for the election.
- **Test:** `TestNothingIsAnsweredFromALedgerInDoubt`.
- **Cost:** That start may be refused with 503.
- **Later:** The [read lease](../../read-lease.md) replaced this fix.
