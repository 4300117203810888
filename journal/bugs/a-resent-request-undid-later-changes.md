# A request that a client's kernel resent undid later changes

**Found by** an independent test of the fixes to the core, by a model.

**How it showed.** A client sent a release or a deletion on a kept connection, to a machine that was off the network. It gave up, and decided otherwise elsewhere. When the machine came back, the first change was made, in 15 of 15 cuts.

**Cause.** The node reads the request only then, so nothing shows its age. The hang-up follows a round trip later, when the change is already made.

**Fix.** For two minutes after it has been cut off, a node waits 400 ms for a hang-up before it begins a change.

**Test.** `TestAResentRequestIsNotBegunBeforeItsHangUpArrives`, `TestANodeExpectsOldRequestsForAWhileAfterACut`.

**Cost.** Changes take 400 ms longer on such a node.

**Still open.** A node does not notice a cut between it and the client alone. To wait before every change would limit each client to under three a second. The first test shows this too.
