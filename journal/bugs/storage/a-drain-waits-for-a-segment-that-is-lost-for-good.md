# A drain waited for a segment that was lost for good

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** Two nodes of five came back empty, and a replaced master had been cleared off the share. `wick remove` of one of them stayed at "9 of 11 copies moved", and gave no reason. `--force` was refused, since the node was up. With the master in place, the removal took 4.5 s.
- **Cause:** A drain goes by the records that name the node. Repair could change such a record only by encoding the segment again, which failed for good.
- **Fix:** When that encode fails, the draining node names another member in its place, with no receipt (`ledger.Reassignment`). The successor is then a holder that has lost its copy, which is a state that repair, the counts and backups already know.
- **Tests:** `TestADrainEndsWhicheverDisksAreLostAndNoHashIs` draws the lost disks and the drained nodes. `TestADrainEndsThoughASegmentHasLostItsCopiesAndItsSource` runs the real programs.

## Options that were read through, and not built
| option | against |
|---|---|
| Drop the record. | Other bytes could take the segment's URL. |
| Keep the hash with one holder, or none. | No holder means "evicted" to repair, and the count of evicted segments is worked out from two holders a record. A restore also refuses a record with fewer, so it would lose the hash. |
| Let the removal ignore as many records as the node says that it has lost. | Two counts from different moments would decide whether a folder may go. |

## What still waits
- A copy that the disk has but fails to read. It may be the last, and the end of a drain says that the folder can go (`TestADrainWaitsForALastCopyThatCannotBeReadForNow`).
- A node that is down, for the same reason. `--force` removes it.
- A drain in mid-upgrade, since the last release can't apply a reassignment.
