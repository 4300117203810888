# The live master could not move while another was staged

- **Found by:** an independent review of the design, by a model.
- **How it showed:** Its import was refused as other media. After the error's advice, `--replace`, a promotion aired the old master in place of the corrected one.
- **Cause:** A row was compared only with the newest revision.
- **Fix:** A row that has the live revision's master is compared with that one.
- **Test:** `TestAFileKeepsItsIdentityThroughRandomChanges`.
- **Cost:** `--replace` with the unchanged live master no longer supersedes a staged one. `discard` does that.
