# A restart shortened the list of suspect titles

- **Found by:** a review, by a model.
- **How it showed:** A machine that was found to make wrong bytes named only the titles that it had worked on since its last start.
- **Cause:** It kept their names in memory.
- **Fix:** A member appends them to `encoded-tracks` in its folder, once a second, and removes that once it has handed them in.
- **Test:** `TestTheTracksFromBeforeARestartAreHandedInOnce`.
- **Cost:** A sync in each second in which a member begins a new track, and a longer list. A crash can lose the last second's names.
- **Workers:** One with `--data` keeps the same file there (`TestAWorkerWithAFolderListsTheTitlesFromBeforeItsRestart`). That test at first passed only 14 times in 18 on busy cores. It gave the worker a single start, which a member may get or share, and only a segment that one node made alone is checked. With `wick warm` the worker noted no work in 12 runs of 12, and the cause was not found. The test now asks for starts until the worker has had one. It also withdraws the first title before the restart, since that title's next segments could use up the new worker's first check.
- **What is left:** A worker with no folder has a new id at each start and nothing to read, so its list begins there (`TestAWorkerThatRestartsStillKnowsItsTracks`).
