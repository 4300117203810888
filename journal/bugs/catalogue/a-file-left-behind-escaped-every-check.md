# A file that a new master left behind escaped every check

- **Found by:** a test of the fix that keeps such files, by a model.
- **How it showed:** Such a sidecar was edited or deleted. Every import said "unchanged", and viewers got 500 or 503.
- **Cause:** It had become an added file, and imports check only the files that they found themselves.
- **Fix:** The plan records that a file was left behind (`File.FormerPath`). A plain import refuses the row if no location has it. With `--replace`, a changed file of one mix or text is read again, and any other change is a loss that the import asks about. A deletion asks for the track to go only if the file lay beside the master again, since an old folder may be erased by mistake. `track add` replaces its track too.
- **Tests:** `TestAFileThatWasLeftBehindIsCorrectedWhereItLies`, `TestAFileThatWasLeftBehindMayFollowItsMaster` and `TestToDeleteAFileThatWasLeftBehindIsToAskOnlyBesideTheMaster`.
- **Cost:** One more field in the plan, and one look at each such file in every import. With `--reencode`, a changed file still refuses the row, so import without that first.
