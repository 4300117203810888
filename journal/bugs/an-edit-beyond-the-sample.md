# An edit beyond the sample of an undigested title

This is open.

- **Found by:** a review, by a model.
- **How it shows:** A title of 0.4 or older has no digest. Its file is edited in place, and the edit misses the 16 saved segments that are compared first. New segments come from the edited file until the audit has compared the rest.
- **Test:** `TestAHiddenEditBeyondTheSampleMakesNoSegmentBeforeItsAudit`.

## Why no fix is free
All that the earlier release kept of the file is its size, three samples, and the hashes of the saved segments. Whichever saved segment is left unchecked, there is an edit that changes only that one. So a check that misses no edit must encode every saved segment again before the first new one is made.

| fix | against |
|---|---|
| Compare them all first. | That is up to 1,800 encodes for a film of two hours. Every such title would refuse its unsaved segments for that long after a plain upgrade. |
| Compare them all only if the store shows a change. | An earlier build did, and [a backup's hard link](a-hard-link-stalled-viewers.md) stalled a viewer for 57 s of 120. It also misses an edit that the store hides. |
| Serve new segments unsaved until the audit ends. | Viewers would get the same mixed film, and caches would keep it. |

The same holds for [a digest without sums](a-broken-title-went-on-mixing-cuts.md), where the wait is short enough to be paid (`TestAReadWithoutSumsFetchesOnlyItsOwnBlocks`).
