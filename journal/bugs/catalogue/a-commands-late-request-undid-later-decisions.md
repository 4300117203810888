# A command's late request, or its own repeat, undid a later decision

**Found by** independent tests of the core under cuts, by a model. That a command's repeat could do so too was a lead of theirs, which a unit test confirmed.

**How it showed.** A release undid a confirmed withdrawal [if its hang-up was lost](a-resent-request-undid-later-changes.md), or if its client gave up within 2 s (62 of 108 changes in cuts of 1.8 s). And a command that was told "another came first" repeated its change at once, unasked.

**Cause.** A node guessed a request's age from its own clock and its connection. A repeat was a new change.

**Fix.** Before each change, a command takes a place in the log, and names it with the change and each repeat. The ledger already left alone what was decided after an index, and now gets this one. An import begins there, and tokens, keys and members are held to it too. A change that has lost is not made again, and the command fails and says so. No clock has a say. The place is an entry of its own, since two imports at one index would have no order, and it names its history. The page makes no changes.

**Test.** `TestACommandsRequestThatIsDeliveredAfterItGaveUpUndoesNothing`, `TestACommandThatIsOvertakenOnItsWayToTheLogIsNotMadeAgain` and `TestACommandsRepeatAfterA503UndoesNothing` try eleven kinds of change. Also `TestADrainThatWasAskedForBeforeItsCancellationYields`, `TestACommandNamesItsPlaceAndRepeatsNoChangeThatWasOvertaken`.

**A twin,** found by reading. `wick remove` went on if its drain was cancelled after the last copy had moved. Its drains and removals now share one place (`TestARemovalIsOrderedBeforeACancellationOfItsDrain`). The first fix took a place for each round, and held only in a cluster that saved nothing, as an independent test of the order of changes, by a model, showed. With viewers, the node took new copies, its removal was refused for them, and the next round drained it again. Now all rounds share the place, and the wait for spare copies ends at a cancellation too (`TestARemovalDrainsNoNodeAgainThatWasPutBackInService`).

**Cost.** One more request and one empty entry for each change by a command. Of two contrary commands at once, one fails. There are no places until an upgrade from 0.3 is finished. A restore and the import of `wick up --catalog` name none, since each has rules of its own for what stands.

**A wrong guess.** Such a ticket was rejected earlier, because a balancer takes the two calls to different nodes. An index means the same on all of them.

## Still open: a request that names no place
No fix is possible. Take two runs, in each of which a withdrawal is confirmed at n1, and a release then arrives at n2 on a connection that was idle, with no hang-up behind it.

1. The release was sent before the withdrawal. A cut held it up, its client has gone, and the hang-up is lost for longer than the node waits.
2. The release was sent after the withdrawal, and its client waits.

Every node has had the same bytes at the same times. The release must not be made in the first run, and 0.3's manual promises that it is made in the second. A shorter cut gives the same pair for any time that a client is taken to wait. Only a word from the client could part them. A redirect or a refusal that asks for one breaks the programs that follow that manual, and a proxy would acknowledge an interim answer in its client's stead.

Never making an overtaken change again would mend the one case that `TestAReleaseWhoseClientGaveUpWithinASecondUndoesNoWithdrawal` shows, where the node had read the request before the cut. That was only thought through. It leaves the pair above, and gives 503 to callers who merely race, with no fault. The other test is `TestAResentReleaseWhoseHangUpIsLostUndoesNoWithdrawal`.
