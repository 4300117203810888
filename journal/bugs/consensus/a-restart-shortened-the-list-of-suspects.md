# A restart shortened the list of suspect titles

- **Found by:** a review, by a model.
- **How it showed:** A machine that was found to make wrong bytes named only the titles that it had worked on since its last start.
- **Cause:** It kept their names in memory.
- **Fix:** A member appends them to `encoded-tracks` in its folder, once a second, and removes that once it has handed them in.
- **Test:** `TestTheTracksFromBeforeARestartAreHandedInOnce`.
- **Cost:** A sync in each second in which a member begins a new track, and a longer list. A crash can lose the last second's names.
- **Workers:** One with `--data` keeps the same file there (`TestAWorkerWithAFolderListsTheTitlesFromBeforeItsRestart`). That test at first passed only 14 times in 18 on busy cores. It gave the worker a single start, which a member may get or share, and only a segment that one node made alone is checked. With `wick warm` the worker noted no work in 12 runs of 12, and the cause was not found. The test now asks for starts until the worker has had one. It also withdraws the first title before the restart, since that title's next segments could use up the new worker's first check.

## A worker with no folder
It has a new id at each start and nothing to read, so somebody else must remember, under some name that lasts. It now deposits each new track with two members, under its host's name. A convicted worker asks every member to hand in that host's file (`TestAConvictionListsAllTheTracksOfItsHostAndNoOthers`).

Only the last row was built.

| name | against |
|---|---|
| its token | A whole fleet shares one. One bad machine would list all that any worker ever made, and each of those titles would be encoded again under new URLs. |
| its address | It is a NAT's, or a pod's, which changes. |
| the kernel's boot id | Containers on a machine share it, but a reboot changes it, and bad memory outlasts that. |
| its hostname, or `--host` | A container needs to be told. Machines that share a name share a list, which only makes it longer. |

The names are not in the ledger, which would hold hosts times tracks of them in every node's memory. Nor does the member that stores a segment note it: that misses the halves of shared starts, and puts a file's write in the way of every save.

**What is left:** A kill loses the last second's names, as it does with a folder. So does the loss of both members that have a name, or a power cut of both soon after, since the files are not synced. A host's file goes after 90 days without a deposit. A faulty machine that comes back under another name is another machine.
