# A request that a client's kernel resent undid later changes

**Found by** an independent test of the fixes to the core, by a model.

**How it showed.** A client sent a release or a deletion on a kept connection, to a machine that was off the network. It gave up, and decided otherwise elsewhere. When the machine came back, the first change was made, in 15 of 15 cuts.

**Cause.** The node reads the request only then, so nothing shows its age. The hang-up follows a round trip later, when the change is already made.

**Fix.** A node waits 400 ms for a hang-up before it begins a change whose request may be old. A request can't have been sent before its connection was accepted, or before the last answer on it. So it may be old if that was over 2 s ago, if it names a proxy, whose connection says nothing of the client's, or if the node was cut off in the last two minutes. An import waits after its body, and a change of the members waits too.

**Test.** `TestAResentRequestIsNotBegunBeforeItsHangUpArrives`, `TestChangesThatFollowEachOtherWaitForNoHangUp`, `TestAChangeOnAConnectionThatWasSilentWaitsForAHangUp`.

**Cost.** A change takes 400 ms longer on a connection that was idle, or on a node that was cut off. Through a proxy every change does, so one connection makes under three a second.

**What lost.** The first fix waited only after the node itself was cut off, and missed a cut between it and the client alone.

**What it assumes.** A client waits for 2 s, its hang-up arrives within 400 ms of its request, and a proxy that shares connections names itself, as the shipped one does. No node can do without such a bound: until the hang-up arrives, a client that has gone looks like one that waits.

**Still open.** An independent test of this fix, by a model, let the link return with loss. A resent release undid a confirmed withdrawal in 11 of 180 tries at 5% loss, 44 of 180 at 20%, and none of 180 without. Probably the hang-up, or the ACK before it, is lost, and then waits for a timer that has backed off to seconds; no packets were captured. It was wrong to take the bug off the known issues, and it is back (`TestAResentReleaseWhoseHangUpIsLostUndoesNoWithdrawal`). The commands have since been [made safe](a-commands-late-request-undid-later-decisions.md), and that page shows why a bare request can't be.
