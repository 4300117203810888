# A restart shortened the list of suspect titles

- **Found by:** a review, by a model.
- **How it showed:** A machine that was found to make wrong bytes named only the titles that it had worked on since its last start.
- **Cause:** It kept their names in memory.
- **Fix:** A member appends them to `encoded-tracks` in its folder, once a second, and removes that once it has handed them in.
- **Test:** `TestTheTracksFromBeforeARestartAreHandedInOnce`.
- **Cost:** A sync in each second in which a member begins a new track, and a longer list. A crash can lose the last second's names. A worker has no folder that lasts, so its list still begins at its start (`TestAWorkerThatRestartsStillKnowsItsTracks`).
- **Tried for workers:** To give a worker with `--data` the same file takes three lines, and worked on real processes. It was left out, since its test failed on busy cores. A worker with no folder would still lose its list.
