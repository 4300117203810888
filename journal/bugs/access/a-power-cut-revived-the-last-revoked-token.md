# A power cut revived the token that was revoked last

- **Found by:** an independent test of the core, by a model.
- **How it showed:** For 2 s after a restart of all nodes, the token read the catalogue, and drew a signed URL that played.
- **Cause:** A commit index is stored only with later entries, so the revocation was among the unsettled commands. The origin took account of those, and the API did not. Nor was a read's token checked again after its barrier.
- **Fix:** The API judges no token until the node has applied all that was committed before it started. Every JSON read checks its token again before it answers.
- **Test:** `TestANodeWithoutALeaseGivesATokenNothing`, `TestAReadThatCatchesUpWithItsTokensRevocationIsRefused`.
- **Cost:** After a power cut, the API's reads wait for the election. Status does not, so a revoked token may still get that.
- **Later:** The [read lease](../../read-lease.md) replaced this fix.
