# A restore removed a member in silence

**Found by** a review of the fix for reused ids, by a model.

**How it showed.** By reading. After snapshots, a machine can get the id and the address of one that a later backup has removed. The restore then took it out, and said nothing.

**Cause.** The guard against reused ids goes by the address.

**Fix.** The restore names the member, and says how to add the machine again. It must still go: it can't be told from the removed machine, whose certificate names only the id.

**Test.** `TestARestoreNamesTheMemberThatItRemoves`.

**Cost.** One field.
