# A folder that was away counted as erased

**Found by** a model, which left a test that was expected to fail.

**How it showed.** With a node's `segments/` renamed, the node said that it was clear of a deleted title, on which `delete --wait` ends.

**Cause.** The store takes a missing folder for an empty one. It must, or a disk that was emptied would hold up every deletion for ever.

**Fix.** The store keeps its folder open. A folder that was deleted then has no links, and one that was moved or covered has, and is not the one at the path. While that is so, the node erases what it can reach, logs why it is not done, and does not say that it is clear.

**Test.** `TestANodeIsNotClearOfATitleWhileItsCopiesAreAway`, `TestAStoreTellsAFolderThatIsAwayFromOneThatWasDeleted`.

**Cost.** A running node's disk can be unmounted only lazily. An operator who moves the folder aside for good must delete it, or restart the node.

**Still open.** A node that starts while the folder is away sees just what it sees after its disk was replaced. It must go on in the second case, so it does in the first, and erases the copies when they return: `TestANodeThatStartsWhileItsCopiesAreAwayIsNotClearOfATitle`. Only an operator's word could tell them apart.
