# Changes that were held up or overtaken

**Found by** an independent test of the core under cuts and races, by a model.

| how it showed | cause | fix | test |
|---|---|---|---|
| A release of many titles undid a withdrawal that followed it. | It had lost on another title, and was made again whole. | The ledger's result names what lost, and only that is made again. | `TestAChangeThatLostOnOneTitleIsNotMadeTwiceOnAnother` |
| An abandoned import undid later takedowns. | Its first command waited out a cut, and gave it a place after them. | If that took over 2 s, it takes [an earlier place](an-import-got-503-across-a-failover.md). | `TestAnImportWhoseBeginningWasHeldUpUndoesNoWithdrawal` |
| A large deletion answered 401 after it had deleted some titles. | A later step's refusal was passed on as it was. | It gets 503, with the count. | `TestADeletionThatStopsHalfwayDoesNotSayThatNothingWasDone` |
| A large deletion answered 200, and one of its titles played on. | That title had been replaced meanwhile, and its old revision deleted. It was skipped, as if it had been deleted whole and imported again. | The ledger can't tell the two apart, so the deletion stops there, and skips nothing. It answers 500. A first try answered 503, which the command repeats by itself, so an independent test of it lost titles that had been imported again. `TestTheRestOfALargeDeletionSparesWhatWasImportedAgain` now expects that answer. | `TestALargeDeletionSkipsNoTitleWhoseOldRevisionWasDeleted` |
| A repeated deletion of 400 titles took 35 s. | Each id that was not found took a barrier. | One that is marked as deleted takes none. | `TestARepeatedDeletionTakesNoRoundTripForEachTitle` |

**Cost.** Two fields in a result, in version 4. An import that begins in a slow election may have to be repeated.

**Fixed later.** [A late edit, rotation or creation of a token](../access/late-edits-rotations-and-tokens-undid-later-ones.md).

**Still open.** A node takes a client that [names no place](a-commands-late-request-undid-later-decisions.md) to wait for 2 s (`TestAReleaseWhoseClientGaveUpWithinASecondUndoesNoWithdrawal`).
