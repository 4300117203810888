# A rolling upgrade starts only from the last release

**The problem.** 0.4 could run beside 0.2 and 0.3. It wrote each command in the lowest version that could express it, and 29 files asked for the cluster's version. Each old version kept a weaker rule alive: four known issues arose only in such a mixed cluster. And the ledger's rules could hardly change, since one function applied the entries of every version.

## What runs during an upgrade
| option | for | against |
|---|---|---|
| Keep a branch for each version | Any change works in mid-upgrade. | The branches were the bugs, and the new rules for late changes and merges would each have doubled. |
| Stop the cluster for every upgrade | No gate at all. | Viewers are cut off. |
| **One gate** | Old and new nodes share only records, settings, withdrawals and what is learnt of a source. | An import waits for the end of the upgrade. |

The gate is `Ledger.Encode`. It moves the parts of a command that can't wait into an entry of version 4, and refuses the command if anything is left. So a field that is added later is refused without anyone having to say so. The API has a list of routes too, since a new setting looks like any other to the ledger.

## How old entries are applied
A node of 0.4 still takes any change in mid-upgrade, and an old folder has the end of its log to replay. So the old rules have to stay, exactly.

| option | why not |
|---|---|
| Translate old entries into new ones | The rules differ for late changes, so old and new nodes would differ too. |
| Freeze the whole ledger of 0.4, and convert its store when the version rises | Two copies of the rules for records, which have not changed, and a rewrite of every title while viewers wait. |
| **Freeze only the catalogue's rules, on the same store** | It costs about 1,000 lines in `ledger/legacy`, and today's readers must go on reading the old values. |

A copy can drift, and so can the shared rules. So 0.4 itself applied 3,600 random entries, and its results and a hash of its ledger after each were recorded. `TestOldLogsGiveTheLedgersOfTheirRelease` replays them.

Commit 5d01528, from before 0.4, also wrote version 4, but let a late edit beat an import that 0.4 lets win. Its logs are known by their lack of the folder notes that every node of 0.4 writes with its boot, and are recorded in the same way. That holds after a full stop, which is why such a build must not be rolled.

## Older clusters
A first idea was to write every entry as version 4 until the rise. One upgraded node would then have stopped every node of 0.3 with its boot note. So a node writes an older ledger's own version, the ledger rises only once a majority is upgraded, and a new node that stays in the minority exits.

## Histories with no name
Release 0.1 named no history, so two of its foundings could be joined after a power cut. The plan was to send such a cluster through a recovery, which draws a name. But a cluster that was rolled from 0.1 to 0.4 is still unnamed, and would have lost its rolling upgrade. A name would also move its folder in the archive, and would not say which of two foundings a folder that returns later is from.

Instead a node of an unnamed history has its last committed entries compared after a roll call, as a leader already had them. That is 30 lines. One case has no answer: a folder of 0.3 or older whose entries the cluster has compacted looks like any old snapshot, and its ledger is replaced by the cluster's.

The Raft simulation turned out to have run only unnamed histories. Three seeds in four now have a name.

## Version 10: the floor moves
By version 9 the program ran beside versions 4 to 8, and the one gate had become 43 tests of the version outside the ledger, in 32 files. Four known issues arose only in such clusters. Each release had added its own, since nothing forbade it.

| option | why or why not |
|---|---|
| Keep them, and add version 10's | No release would ever delete one. |
| Delete the old rules of the log too | A folder replays the end of its log by its own version's rules, so every release's data would no longer open. |
| **Run only beside version 9, and work from no older ledger** | It took 240 lines out of the program, four of five rolling upgrades out of the tests, and all four known issues with them. |

A snapshot or a recovery can bring an old ledger back at any time, so the wait is in every start. It needed only two places. A node gets no read lease from such a ledger, which stops viewers and tokens, and `Ledger.Encode` refuses all but a note of a boot, which stops everything else. A first thought was to let settings through as well, as before. But a lone upgraded node that is elected would then write a revocation that its old peers apply otherwise.

A new ledger is at version 1, so a new cluster takes the same path, and so did four unit tests that had committed to an empty ledger.

The gate changed sides. With one form for both versions, a new field is written unless `Command.isNew` names it. So a test walks every field that a command can hold, and requires that of each one that the last release lacks. A lint rule keeps the versions' names inside the ledger.

The ledger is now flushed when its version rises and on a clean stop, so that fewer folders depend on old rules at all. A stop waits a second for that at most, or a disk that hangs would hold it up.
