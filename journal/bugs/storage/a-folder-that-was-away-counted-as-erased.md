# A folder that was away counted as erased

**Found by** a model, which left a test that was expected to fail.

**How it showed.** With a node's `segments/` renamed, the node said that it was clear of a deleted title, on which `delete --wait` ends.

**Cause.** The store takes a missing folder for an empty one. It must, or a disk that was emptied would hold up every deletion for ever.

**Fix.** The store keeps its folder open. A folder that was deleted then has no links, and one that was moved or covered has, and is not the one at the path. While that is so, the node erases what it can reach, logs why it is not done, and does not say that it is clear.

**Test.** `TestANodeIsNotClearOfATitleWhileItsCopiesAreAway`, `TestAStoreTellsAFolderThatIsAwayFromOneThatWasDeleted`.

**Cost.** A running node's disk can be unmounted only lazily. An operator who moves the folder aside for good must delete it.

## A node that starts without its folder
**How it showed.** The node took the missing folder for an emptied one, and `--wait` said that the last copy was gone.

**Cause.** It sees just what it sees after its disk was replaced, and must go on in that case. Nothing remembered that there had been another folder.

**Fix.** Each folder has a random name, which the node notes in the ledger with its boot. A name that changes leaves the earlier folder listed as lost, with the deletions that it had cleared. Repair, the archive and `revisions` go on as before, so a replaced disk holds nothing up. But `--wait` fails and says why, until the folder returns or an operator gives `--folders-gone`. No timer ends the doubt, since none makes the answer true. A node that comes up on another folder with copies is clear of nothing until it has looked.

**Test.** `TestANodeThatStartsWhileItsCopiesAreAwayIsNotClearOfATitle`, now with real processes, and `TestALostFolderIsNamedUntilItReturnsOrIsSaidToBeGone`.

**Cost.** One flag, one route and a field. After a disk is replaced, `--wait` fails until the flag is given once, also for titles that were imported later. A program that polls `revisions` must read `lost_folders` too.

**Still open.** A folder that went under 0.3 has no name, so no fix can know of it. The list is also lost with every ledger (`TestALostFolderIsRememberedThoughEveryLedgerIsLost`). No attempt was made to carry it in backups or on the other disks. A copy of a folder, such as a snapshot, has the same name, and is erased only at the first survey after it is put back: `TestADeletionErasesASnapshotOfAFolder`. Copying a folder changes nothing in it, so the cluster is in the same state with a snapshot as without, and could only refuse every `--wait`.
