# Losing half of a full cluster

## The problem
When 99 of 200 nodes go at the first evening's peak, the survivors have half of the slots. They have also lost both copies of a quarter of what was saved. The goal was stalls under 0.1%.

## What matters
These are single runs of `test/evening` at a twentieth of the size, with every player steered. Cells are the stalls in the three minutes after the loss. The further copies were imitated by a temporary patch, which changed each segment's chance of being lost.

| | admission of commit da05f383 | admission of commit e4031d8f |
|---|---|---|
| as built | 5.9, 10.3, 1.1% | 4.6, 14.2, 4.5% |
| a third copy of each segment that was read again | 4.4, 7.8, 1.1% | |
| a further copy for each such read, up to six in all | 3.4, 5.4, 0.5% | |
| requests rank only by their buffers, however long they have waited | | 5.7, 11.2, 4.3% |
| that, with no lookahead and no wide encodes in the shortage | | 5.2, 9.8, 3.5% |
| that, with three copies of everything | | 1.6, 6.4, 1.5% |
| **as built, if nothing saved is lost** | 1.3, 1.5, 0% | **0.002, 0.08, 0%** |

So scheduling now meets the goal, and the lost copies are all that is left. With them the viewers book up to 280% of the surviving slots, and without them 130%.

## Why popular segments got no further copies
The guess was that origins could keep what they fetch, and that this would save most of what is needed after a loss. It does not. A popular segment is made again once, and then serves everybody. Most of the work is in segments that prewarm made, or that one viewer has watched, and nothing tells those from the millions that nobody will ask for. Tripling the writes of every popular segment would only halve the stalls.

What would do is an archive that gets every segment at once. That is not built: the archive takes only what the disks have no room for.

## Repair
After such a loss, half of all segments have one copy left. Repair could commit 6,500 changes of holders a second, which is five times the viewers' own saves. Every node reads and writes a record for each, and a bare majority commits at the pace of its slowest node. While slots are short, repair now replaces about 1,000 copies a second. The price is that a million segments stay at one copy for 17 minutes and not 3. They can be encoded again, so that risks only time.
