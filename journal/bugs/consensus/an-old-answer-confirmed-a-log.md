# An old answer, or a removed node's, confirmed a log

- **Found by:** an independent test of the core, by a model.
- **How it showed:** Two nodes of five started behind a cut, and served a withdrawn title. So did an old folder with the current cluster file, beside a node that had been replaced.
- **Cause:** A node may serve before the election once a roll call has found no better log. The first round kept its answers for ever, so one from before the cut made up the majority. And a node took any convener's word for this, without counting the nodes that only its file names.
- **Fix:** Answers echo the call's stamp, and only those to the calls of the last 0.5 s count. The word names the boot that it is meant for, and passes the same check as a verdict.
- **What can't be told apart:** Five nodes shrink to their three founders. n1 returns on an old folder, beside the removed n4 and n5, and out of reach of the rest. Their folders and files are exactly those of three founders who grew to five and lost power, with n1's file never updated. That majority must start, so this one does too. It stops when it meets the rest. `wick remove` writes no cluster file, so a list of removed ids there would be absent in just this case.
- **Tried and dropped:** Not to count the members that a newer file lacks. With a successor in the file they are outnumbered already, and a recovered cluster with an old file could no longer start.
- **Test:** `TestAnAnswerFromBeforeACutConfirmsNobodysLog`, `TestARemovedNodeConfirmsNoOldFolderWhoseFileNamesItsSuccessor`. `TestRemovedNodesConfirmNoOldFolderAfterTheClusterShrank` is expected to fail.
- **Cost:** After a power cut during an upgrade, with some nodes absent, the new nodes may serve only once the roll call is over, 2 s later.
- **Later:** The [read lease](../../read-lease.md) replaced this fix.
