# A recovery in mid-upgrade holds back a promotion (open)

**Found by** a review of merges during an upgrade, by a model.

**How it shows.** A cluster of version 6 is recovered while some nodes run the new program. A disk has a promotion or a discard that the ledger lacks. The upgraded nodes can't merge their files, and so serve nothing until the version rises.

**Cause.** The merge needs the rules of version 7, which know what is on air.

**An attempt that failed.** The merge was sent in the form of version 6, with holds in place of decisions about the live revision. Every node takes that, and applies the frozen rules to it:

| what the disk has | result |
|---|---|
| a promotion | The new revision goes on air, but a second comparison still finds news in the same file. |
| a discard | The title is gone from the catalogue. This is the loss that version 7 ended, in `TestATitleThatADiscardDeletedComesBackFromAnyBackup`. |

Those rules can't change while an older node applies them. Nor can a node serve without the merge, since it would play a revision that was taken off air. So the wait stays. It costs time, and no title.

**Test.** `TestADisksPromotionIsMergedInMidUpgrade`, which is expected to fail.
