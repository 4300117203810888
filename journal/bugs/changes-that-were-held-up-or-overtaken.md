# Changes that were held up or overtaken

**Found by** an independent test of the core under cuts and races, by a model.

| how it showed | cause | fix | test |
|---|---|---|---|
| A release of many titles undid a withdrawal that followed it. | It had lost on another title, and was made again whole. | The ledger's result names what lost, and only that is made again. | `TestAChangeThatLostOnOneTitleIsNotMadeTwiceOnAnother` |
| An abandoned import undid later takedowns. | Its first command waited out a cut, and gave it a place after them. | It gets 503 if that took over 2 s and the catalogue changed meanwhile. | `TestAnImportWhoseBeginningWasHeldUpUndoesNoWithdrawal` |
| A large deletion answered 401 after it had deleted some titles. | A later step's refusal was passed on as it was. | It gets 503, with the count. | `TestADeletionThatStopsHalfwayDoesNotSayThatNothingWasDone` |
| A large deletion answered 200, and one of its titles played on. | That title had been replaced meanwhile, and its old revision deleted. It was skipped, as if it had been deleted whole and imported again. | The ledger can't tell the two apart, so the deletion stops there, and skips nothing. It answers 500. A first try answered 503, which the command repeats by itself, so an independent test of it lost titles that had been imported again. `TestTheRestOfALargeDeletionSparesWhatWasImportedAgain` now expects that answer. | `TestALargeDeletionSkipsNoTitleWhoseOldRevisionWasDeleted` |
| A repeated deletion of 400 titles took 35 s. | Each id that was not found took a barrier. | One that is marked as deleted takes none. | `TestARepeatedDeletionTakesNoRoundTripForEachTitle` |

**Cost.** Two fields in a result, in version 4. An import that begins in a slow election may have to be repeated.

**Still open.** No fix of the first three was tried, for lack of time.

- A late edit is noted as decided where it lands, so a running import yields to it (`TestALateEditBeatsNoImportThatBeganAfterIt`).
- A token that is absent again meets the condition of a late creation (`TestALateCreationOfATokenUndoesNoRevocation`).
- A node takes every client to wait for 2 s (`TestAReleaseWhoseClientGaveUpWithinASecondUndoesNoWithdrawal`).
- A late rotation of the keys ends a later one's grace (`TestALateRotationOfTheKeysEndsNoLaterGrace`). A condition on the settings that it writes was tried, and failed, since each rotation writes a new one.
