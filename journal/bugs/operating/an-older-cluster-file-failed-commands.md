# An older cluster file failed commands

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** Once a node was replaced at its address, commands failed at random with a certificate's error. A removed machine could not join again.
- **Cause:** Both believed the file on which node has an address.
- **Fix:** If another node answers, the client asks who it is. `wick join` asks the cluster when a listed node's folder is gone. While the folder is there it does not, or a supervisor that repeats the command would undo a removal.
- **Test:** `TestARemovedMachineJoinsAgainAndOlderFilesReachIt`.
- **Cost:** None.
