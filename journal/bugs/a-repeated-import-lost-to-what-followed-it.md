# A repeated import lost to the change that followed it

- **Found by:** a review of idempotency keys, by a model.
- **How it showed:** An import or a `PUT` was repeated with its key before the first attempt had its answer, and a title was renamed, replaced or deleted in between. The repeat got 412, though the change had been made. That answer was kept first, so the first attempt gave it too.
- **Cause:** The importer judged its rows against the ledger before it sent anything. Only a command that was sent could learn that it was a repeat.
- **Fix:** After comparing, it asks whether a change with those rows was made under its key, and then only fetches that result.
- **Wrong guess:** That the ledger's result would say what the first attempt lost. An import drops the values that it knows to be overtaken before it sends the rest, so a repeat that believed the result would turn a true 412 into a success. A second command that noted such losses would have cost an entry, and misread an older node's attempt. So from cluster version 9, a change that dropped nothing has a subject of its own, and only that one clears the repeat's losses.
- **Test:** `TestTheRepeatOfAnImportThatIsUnderWayIgnoresALaterChange`, `TestBothAttemptsAtAnImportSucceedAndUndoNoLaterChange`. `TestTheRepeatOfAnImportNamesWhatTheFirstAttemptLost` and `TestAKeyExcusesNoRowThatNeverWentIn` guard the other side.
- **Cost:** Two lookups for each group of an import that has a key.
- **Still open:** A `PUT` or `PATCH` answers with its title, so it gets 404 if that has been deleted: `TestTheRepeatOfAPutThatIsUnderWayIgnoresADeletion`. And an import of files commits groups by the clock. A repeat that forms other groups finds no subject of the first, and gets 412 as before: `TestTheRepeatOfAnImportInSeveralGroupsIgnoresALaterChange`. A key for each row would mend that, but one large import would then push every other request's key out of the ledger's ring.
