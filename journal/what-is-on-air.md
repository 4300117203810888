# What is on air is decided, and a merge never infers it

## The problem
Staging was one value, a hold, which named the live revision. Three things were inferred from the revisions' numbers: the highest was the newest, all up to the held one were public, and a title whose highest was deleted was deleted. Within one log those are true. A merge numbers the revisions of two logs in one row, and joined the hold apart from the media. So restores published staged masters, sent viewers back to replaced ones, and deleted live titles.

The merge's oracle knew no staging. With stagings, promotions, discards and another cluster's restores added, 738 of 2,000 histories failed.

## The rule
Each decision about a title's media chooses its newest revision and its live one, under one stamp. A revision has aired if any log made it live, and only then plays without a preview. A title has a newest revision for as long as it has any.

| option | verdict |
|---|---|
| Take the lower of two holds. | No. After a promotion no hold stands, and the other log's staged revision is still public. |
| Number the unaired revisions above the live one. | No. They would then be the newest, and revisions of release 0.4 can't move. |
| Store the live revision and a flag for each revision, and drop the hold. | Not built. Every listing, and the replay of every older command, would need converting, though the order of numbers is right wherever no merge has been. |
| **Make it explicit in the merge's format, and store only the exceptions.** | Chosen. A folder of version 6 opens with nothing converted, and a title that was never staged travels as before. |

A disk's file now has the whole of a title that has a tombstone or was ever staged. It could instead have called such a title "not back yet", but then removing one subtitle would keep a film off air after a recovery. That state is still there, for the files that version 6 wrote.

## What it cost
- The disks' file has the plans of those titles, and so their sources' locations. It had the tokens and keys already.
- A merge that has news of a title that was ever staged waits for cluster version 7.
- A discard still makes a copy of the live revision, so that the newest is the live one.

## Wrong guesses
- I meant to mend the stand-in whose content had a tombstone by salting alone. That leaves the ledgers that have such a title already. A revision that lives beside its own tombstone must have come after it, so the join now spares it.
- I let any aired revision stand in for a lost live one. That can be a master that was replaced for good reason. It must also be live on one side of the merge, or the title stays off air.
- I took "off air" to hide every revision. But new viewers are sent to the newest when none is live, and that one had aired.

## How it is checked
`TestRandomLossesAndMergesAgreeWithTheOracle` asks after every step which revision a new viewer gets, and whether each revision and track plays by its name. CI runs 400 histories of 50 steps, and `-histories` runs more. `version6_test.go` begins with what the old rules left.
