# Backups on a schedule

**The problem.** A backup was a command that wrote a local file. There was no schedule, age or alert, and `s3://` failed.

The hard part is which backup may be deleted. If every disk goes back to a snapshot, nothing in the cluster shows it, and its next backup is the newest and yet lacks takedowns that an older one has. Keeping "the last 28" would delete the only record of those within a week.

| option | why or why not |
|---|---|
| Fetch the old backup and compare, as the command does for a file | It is exact. But it unpacks two ledgers on a serving node's disk for each deletion. Not built. |
| Put the stamp of the last decision in the object's name | It is cheap, and wrong for two logs that forked within one term, which share their stamps. Not built. |
| **List each backup in the ledger, by an entry after its snapshot** | A ledger that has the entry is a descendant of the backup. It needs no reading of backups and no clock. A backup of a lost ledger is in no list, and so stays until an operator deletes it. |

The same loss makes "restore the newest" wrong. Each object's name therefore has the id of the backup before it, and a restore of the folder takes every backup that no other follows. That is one, unless a ledger was lost.

The entry is committed before the upload, and marked whole after the object has been read back. In the other order, a crash between the two would leave an object that no ledger lists, for ever.

`TestNoDecisionLeavesTheBucket` draws failed commits, lost answers, failed uploads, crashes, rival nodes and rollbacks, and requires that a restore of the folder brings every decision that was ever backed up. Nothing was measured: a backup is one sequential read of the ledger, at a node that is not the coordinator.
