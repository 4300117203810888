# A late change of a date beats an import

- **Found by:** an independent review of the tests' history, by a model.
- **How it shows:** A change of a title's date is held up, and lands during a later import that gives another date. The import leaves that date alone, and names the title.
- **Tried:** A stricter date is written even over a decision that its request had not seen. That passes the known bug's test. But a stale request then undoes a later extension of a licence, and `TestAChangeThatLoosensOrDestroysLosesToEveryDecisionAfterItsPlace` fails. If only imports had that right, one that has run for hours would still undo the extension.
- **Why no node can tell:** Take two histories. In one, a client reads its place and sends the change, which is held up until an import has begun. In the other it reads the same place, the import begins, and only then does it send the change. The cluster gets the same bytes at the same times in both. In the second the date was set during the import, and [the manual](../../../docs/titles/changes.md#changes-during-an-import) promises that it stays.
- **What release 0.4 did:** Each value also kept where it had been asked for, and the later request won. That is right in the first history, and wrong in the second.
- **Fix:** The two requests overlap, so either order is right. What was wrong was the success, since a script then believes that the title has expired. An import that lost any value now fails, and names the title.
- **Test:** `TestAnImportThatLostADateToALateChangeFails`.
