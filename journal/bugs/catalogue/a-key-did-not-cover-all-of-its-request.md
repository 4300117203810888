# A key did not cover all of its request

- **Found by:** an independent test of the catalogue, by a model.
- **How it showed:** A withdrawal of 2,500 titles was made twice across a failover. An import with `Wick-Protect` got the answer of one without, and stayed in clear. A repeated import reported a replacement that it never made. One key at two nodes started two imports, and cancelling stopped one.
- **Cause:** A large change's seal had a key of its own in place of the command's. The request's hash left out the header. An import's commands were named by their ids alone. A background import began before its answer was kept.
- **Fix:** The seal carries the key, and its result names the change, so a repeat finishes that one. The hash has the header, and a command's name has what the files hold. Only the import whose id was kept runs. Two twins went too: a repeated promotion got 409 though it had been made, and a repeated import with no place could undo a later name.
- **Test:** `TestALargeChangeIsMadeOnceWhicheverStepItsNodeDiesAt`, `TestAKeyThatWasUsedWithoutProtectionRefusesARequestWithIt`, `TestARepeatedImportTakesAFileThatWasDeliveredAnew`, `TestTwoAttemptsAtOnceStartOneImport`, `TestAChangeThatIsRepeatedUnderItsKeyAfterAnyOtherSucceedsAndDoesNothing`, `TestARepeatedImportThatCommitsItsRowsInOtherGroupsUndoesNothing`.
- **Cost:** An import with a key and no place writes one more entry.
