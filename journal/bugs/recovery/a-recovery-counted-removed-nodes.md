# A recovery from nothing counts removed nodes

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** Three machines joined, the first three were removed, and every ledger was lost. `wick recover --without n1,n2,n3` refused for want of a majority.
- **Cause:** With no ledger, the members come from the cluster file, and `wick remove` never writes that.
- **Fix:** Each node notes in its `segments/` which nodes were removed, and which were left. A node in `--without` that such a note has as removed is no member, unless a surviving ledger has it as one. Those that were left are asked and counted, so that an old file can't make a majority of one.
- **Test:** `TestARecoveryFindsTheMembersAndTheBestLedger` and `TestNodesThatWereRemovedHoldUpNoRecoveryFromTheLossOfEveryLedger`.
- **Cost:** A small file on each node, once a node has been removed. Members that it names then count even if they are edited out of the files, as an independent test of storage, by a model, found. That is kept, since they may only be cut off, and the refusal now names the notes. A test showed the refusal, as a known issue.
- **Left open then:** If every `segments/` is lost too, nothing is left that knows. The command refuses, which loses nothing, and says to edit the files. The tester showed that to work.

To drop every node in `--without` from the count would let a wiped minority go on beside a majority that is only cut off. `wick remove` could write the file that it was given, which was not tried: it often has none, and the nodes read other copies.

The roll call was first given the note too. The test passed without that, since a recovery already records which of the file's nodes it went on without, so it was taken out.
- **Later:** [Only a command founds](../../only-a-command-founds.md) now, and the operator names the members.
