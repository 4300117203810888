# A repeated import lost to the change that followed it

- **Found by:** a review of idempotency keys, by a model.
- **How it showed:** An import or a `PUT` was repeated with its key before the first attempt had its answer, and a title was renamed, replaced or deleted in between. The repeat got 412, though the change had been made. That answer was kept first, so the first attempt gave it too.
- **Cause:** The importer judged its rows against the ledger before it sent anything. Only a command that was sent could learn that it was a repeat.
- **Fix:** After comparing, it asks whether a change with those rows was made under its key, and then only fetches that result.
- **Wrong guess:** That the ledger's result would say what the first attempt lost. An import drops the values that it knows to be overtaken before it sends the rest, so a repeat that believed the result would turn a true 412 into a success. A second command that noted such losses would have cost an entry, and misread an older node's attempt. So from cluster version 9, a change that dropped nothing has a subject of its own, and only that one clears the repeat's losses.
- **Test:** `TestTheRepeatOfAnImportThatIsUnderWayIgnoresALaterChange`, `TestBothAttemptsAtAnImportSucceedAndUndoNoLaterChange`. `TestTheRepeatOfAnImportNamesWhatTheFirstAttemptLost` and `TestAKeyExcusesNoRowThatNeverWentIn` guard the other side.
- **Cost:** Two lookups for each group of an import that has a key.
- **What that missed:** An import of files commits groups by the clock, and a repeat that forms other groups finds no subject of the first. A key for each row would mend that, but one large import would then push every other request's key out of the ledger's ring. And a `PUT` answers with its title, so it got 404 if that had been deleted.
- **Second fix:** Before its first command, an import, a `PUT` or a `PATCH` enters itself in the ledger. A repeat asks that node whether the attempt still runs, and gets 503 if so. A node that is silent for 1 s, or is behind, holds nobody up. It costs those requests one more commit. Other requests, such as takedowns in bulk, are right beside their first attempt, and are spared it.
- **Wrong guess:** That this would end the 404. The first attempt itself got one, with no repeat at all, when a deletion came between its commit and its answer. It now answers with the state `deleted`.
- **Tests:** `TestARepeatWaitsForTheAnswerOfItsFirstAttempt`, `TestTheRepeatOfAnImportInSeveralGroupsIgnoresALaterChange`.
- **What remains:** A first attempt that dies leaves no answer. Its repeat changes nothing twice, but may name a later decision about a title that had gone in.
