# What a recovery does when it can't know

Three known issues had one shape. A recovery lacked a record, assumed the best, and a film that had been taken down played. [An earlier page](what-a-recovery-lost.md) shows that the record can't be had. It does not follow that the film must play.

| what is unknown | wick assumed | now |
|---|---|---|
| The takedowns after the backup, when nothing as new survived | There were none. | The cluster stays closed until `wick recover --serve`. |
| How long a silent node's read lease is | 30 s, or what a survivor said. | Takedowns act, and fail with the node's name until `--off`. |
| What a left-out node's disk has | Nothing. | The status names the node, and its disk is read once. |

All three are one note in the ledger (`ledger/doubts.go`).

## When a restore leaves the cluster closed
| option | verdict |
|---|---|
| Always | The only rule with no guess in it, since a survivor may be old too. But the usual recovery has a current survivor, and a question that is always asked gets into the script. |
| Unless a survivor is newer than the backup | A quiet cluster has decided nothing since its backup, so a perfect survivor would count for nothing. |
| **Unless a survivor is at least as new** | Chosen. One that is as old as the backup, because it was down or is a snapshot, still passes. That is the assumption that some record survives. |

The test must come before the merge, and be stored. After the merge the ledger has been through the backup, so a repeated restore would open the cluster. For the same reason disks carry the note, and no backup is made meanwhile: each would later pass for a survivor. `TestWhatOnlyRestoredABackupDoesNotVouchForIt` has both routes.

The closed state is recovery mode itself, with its refusals of deletions and imports lifted. So a node of the last release, which knows nothing of the note, stays closed too, and the note needs no new cluster version.

## A lease of unknown length
| option | verdict |
|---|---|
| Wait 24 hours | Keeps the cluster off air for a day. |
| Take a refused connection for "switched off" | A firewall refuses in the same way, and the node behind it serves on. |
| **Act, and fail with the node's name** | Chosen. It ends when the node asks for a new lease, when the operator says that it is off, or after 24 hours. |

Until the restore no survivor is trusted for the length either, since the backup may show it to be old. That ends the case in which only the backup knew the long lease, and a takedown returned before it was restored.

**Cost.** After a recovery from nothing without some node, an operator with the usual lease has one more flag to give. The two cases leave the same bytes.

## The disk of a node that was left out
[I had rejected this](bugs/recovery/a-given-up-node-kept-its-takedowns-to-itself.md), since a stolen machine could take titles off air. It still can, but once, and not after `--ignore`. An operator undoes a false withdrawal with one command, and can't undo a broadcast.

Dropping the file's releases and tokens is not enough. Its trail could make any decision pass for the later one, and a date with a later stamp replaces a stricter date. So nothing of its trail is taken, and its dates get a stamp that follows no other. The random histories merge every disk in this way too, and require that no film is lost, nothing is loosened, and all is down that a trusted merge would take down.

Revocations of named tokens are taken in the same way. Rotations of the admin token and the keys need a new member, since they bring a secret that the disk chose.

My first version missed a node that has only its `segments/`. That one follows the recovery, learns that it is no member, and stopped before the coordinator's next call. It now closes its viewers' port and waits 10 s: `TestALeftOutNodeWithOnlyItsSegmentsHandsOverItsTakedownsAndRevocations`.

## A revision that a deletion never saw
This was listed as a wrong answer, and is none. The title comes back withdrawn and named, and plays only by the operator's release. Its test now requires that.
