# An edit beyond the sample of an undigested title

- **Found by:** a review, by a model.
- **How it showed:** A title of 0.4 or older has no digest. Its file is edited in place, and the edit misses the 16 saved segments that were compared first. New segments came from the edited file until an audit had compared the rest.
- **Fix:** The first row below. A wait is better than a mixed film, and only titles of 0.4 or older that never got a digest pay it. The sample and the audit are gone. A digest whose audit an earlier release still owed is taken back (`renew/sampled.go`).
- **Its price:** The comparison runs outside the slots. At a viewer's priority, 1,800 encodes would stall the node's other viewers, so more than 16 run in idle time. On a node with none, the title's unsaved segments wait until it has some. The wait was not measured on real video.
- **Tests:** `TestAHiddenEditOfAnySavedSegmentLetsNoNewOneBeMade` and `TestADigestThatAnEarlierReleaseTookFromASampleIsCheckedWhole`.

## Why no fix is free
All that the earlier release kept of the file is its size, three samples, and the hashes of the saved segments. Whichever saved segment is left unchecked, there is an edit that changes only that one. So a check that misses no edit must encode every saved segment again before the first new one is made.

| fix | against |
|---|---|
| Compare them all first. | That is up to 1,800 encodes for a film of two hours. Every such title would refuse its unsaved segments for that long after a plain upgrade. |
| Compare them all only if the store shows a change. | An earlier build did, and [a backup's hard link](a-hard-link-stalled-viewers.md) stalled a viewer for 57 s of 120. It also misses an edit that the store hides. |
| Serve new segments unsaved until the audit ends. | Viewers would get the same mixed film, and caches would keep it. |

The same holds for [a digest without sums](a-broken-title-went-on-mixing-cuts.md), where the wait is short enough to be paid (`TestAReadWithoutSumsFetchesOnlyItsOwnBlocks`).
