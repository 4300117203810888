# A command repeated an import, and lifted an embargo that was set while it ran

**Found by** an independent test of the clients, by a model.

**How it showed.** An editor set a title's embargo while `wick catalog import` probed another row. The node then restarted, or lost its majority. The command reported success, and the title played: in 4 of 8 restarts, and 2 of 9 outages.

**Cause.** The command repeated the import after a 503, and the repeat counted as decided when it began, which was after the edit.

**Fix.** Each try [names the same place](a-commands-late-request-undid-later-decisions.md). Where there are no places, during an upgrade, the command does not repeat an import that has begun to probe.

**Test.** `TestACommandsImportThatAnOutageStopsLiftsNoDateThatWasSetWhileItProbed`.

**Cost.** During an upgrade, the operator must repeat such an import.
