# A request was dated before it was sent

- **Found by:** CI, in `TestAViewersStoryComesFromAllNodes`.
- **How it showed:** A viewer's first segment came before its playlist in `wick story`.
- **Cause:** A node that has just started dates a start from when the kernel got it. The kernel counts in ticks, so that could be a few milliseconds too early.
- **Fix:** One tick is taken off what the kernel says.
- **Test:** `TestAFreshRequestIsNotDatedEarlier`.
