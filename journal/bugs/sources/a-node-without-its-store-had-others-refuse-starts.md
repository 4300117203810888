# A node that could not reach the store had others refuse starts

- **Found by:** an independent test of the fixes to sources, by a model.
- **How it showed:** One member lost its route to a bucket, and cold starts were refused at the sound ones.
- **Cause:** There were two. Each block has one node that reads it for all, and the others waited 2 s for that node at each of a decoder's seeks. And the coordinator listed a title as unreadable once one lease had waited 2.5 s, though its hedge was encoding.
- **Fix:** A block's owner lets its callers go once the store has given it nothing for 300 ms, or twice its last delay. It does so within 25 ms from then on, until the store answers. A title is unreadable only if every lease waits, and a second worker has tried.
- **Test:** `TestAnOwnerThatCannotReachTheStoreHoldsNobodyUp` and `TestOneMemberThatWaitsForASourceHasNoStartRefused`.
- **Cost:** When a store suddenly turns slow, a few blocks are read by several nodes.
- **Rejected:** A shorter timeout at the caller. It can't tell a lost route from a full link, on which a second read only makes things worse.
