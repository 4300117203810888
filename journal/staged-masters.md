# Staging a master

## The problem
A replacement went live the moment that its import ended: cold, and before anybody had seen it.

## Options
1. **A revision that is not yet current.** The ledger, the merge and prewarm all take the highest number to be the current one. Warming, the API's details and changes of tracks would each need a way to name the other.
2. **A second title, and a swap.** A track's name has its title's id, so all that was warmed would be lost at the swap.
3. **A hold.** The staged revision is the current one in every way, but the title is held at an earlier one, and the origin hides whatever came after that.

Only the third was built. The hold is one more decided value, so a restore neither promotes nor undoes a promotion. It names its revision by content, since a merge may change numbers.

## What I had missed
- Lifting the hold would have made every staged revision public by its number, a rejected one too. So promotion deletes all but the newest.
- An import that stages a second master could be compared before a promotion and committed after it, and would then go live unseen. So promotion is also a decision about the title's media, and that import is refused.
- The live revision counts as replaced, so status would have stopped naming a fault of its source.

## What it costs
Prewarm follows the staged revision, so the live one gets none meanwhile. That matters only if a title stays staged for long.
