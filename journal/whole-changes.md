# A success means that all of a change was made

## The problem
[A place](places.md) was checked by each rule that wrote something. A promotion is an edit and some deletions, and each
met a later decision in its own way: one yielded in silence, one refused the whole entry, one was never checked. So a 412
could delete a revision, and a 200 could do nothing.

We wrote the test first. It delays each of 33 requests past each other one of its group, and learns what they should do
from runs with no delay. It showed the reported bugs of places, and three more: a pin that missed a new revision, a
deletion that yielded to keys, and a repeated promotion that got 409.

## The options
| option | why not |
|---|---|
| Mend each rule's check | Rules see the entry's own earlier writes, so a deletion can't tell that the edit before it lost. |
| Refuse the whole command at any loss | A stale name would drop a withdrawal, and 412 is documented as "the rest was made". |
| Refuse all of one title at any loss | The same, for a `PATCH` with a name and a withdrawal. |
| An index for each file's location | Moves with one place would not conflict. But merges stamp a location with the media, so two orders would have to agree. |
| Judge a title's media once, before any rule | We built this. |

The ledger could already leave a title alone, for the later parts of a large change. The new pass only fills that set.

## Who needs more than that
Our first guess was that one rule would serve every sender. It takes three, which a command states as its requirement:

- A request with a place goes as far as it can, and its 412 names the rest.
- A request with no place is worked out again if it loses, so none of it may be applied before.
- An import must refuse its other changes if a row turns out bad, so a new revision that loses refuses the entry. We did
  not let every loss do that: a program that keeps setting popularity would then starve a large import.

## The key of a large change
We meant to have the ledger check the first part's key, which needs a new version. It proved enough that the seal carries
the key, and that its result names the change. Each step's result is kept already, so a repeat collects them, and takes
the steps that are left. Naming the change after its key would have mixed the pieces of two attempts.

## A late request with no place
A pause, pin, revocation or rotation with no place can be held up on its way, and land after a later change. We looked
for a fix, and there is none at the node. Take two histories. In one, a client sends a pause, gives up, and resumes through
another node, and then the pause arrives. In the other, it resumes and then pauses. The node gets the same bytes at the
same times in both, and must obey the second. Only the client can tell them apart, by sending a place, as wick's commands
do. To demand one would make a revocation fail when it is most wanted. No promise is broken: a request that was never
answered may take effect at any time.
