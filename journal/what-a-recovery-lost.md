# What a recovery lost

Five known issues came from one thing: the cluster goes on without knowing what a lost ledger had. One has part of a fix, one had a fix that was undone, and three have no whole one.

## A deleted title, and a revision that the deletion never saw
| option | why not |
|---|---|
| Give the revision a tombstone | The backup may be the later of the two, after a return to snapshots. Release 0.4 destroyed undeleted titles so. |
| Leave it out under any standing deletion | The result would depend on which of two backups came first. |
| **Leave it out only under a deletion from the ledger's own log** | Chosen. That log is the same whatever is merged, and nothing is destroyed. |

I first did so for any backup. An older test showed the price: a backup that shares no log with the ledger may be from after an undeletion, and its title vanished. So such a title still comes back withdrawn, as does one whose deletion came with a merge. There the deletion and the revision fit both orders, and in one of them the film must stay.

## A lost revision's segments
| option | why not |
|---|---|
| Erase every unknown track with the last old revision | The lost one may be the newest, and a later backup would put it on air with no copies. Nor did `delete film~1` ask for that. |
| Only report them | The wait could then never succeed, and the drain would still be refused. |
| A deletion of its own, which counts only if the media were decided after the loss | Built, and [undone](bugs/catalogue/deleting-old-revisions-erased-a-newer-master.md). I had guessed that any backup would then add the lost revision as an old one. |

I first took "decided in this ledger" for "decided after the loss". A stale surviving ledger has its own decisions too, so I had a recovery note where it ended. A return to snapshots leaves no such note, so there the import and the deletion had to share a term.

That still erased masters that nobody had deleted. I weighed three narrower forms, and built none:

| option | why not |
|---|---|
| Act only in the term of the deletion | It spares later imports, but not a lost revision that a backup puts on air. An election would also end the deletion unsaid. |
| Count only an import that went on air | The backup may have deleted that very content, and then has only the lost revision to offer. The first revision, imported again, is the usual case. |
| Act only on other histories | Histories have no order. After a return to snapshots, a disk's other history may be the later one. |

So a lost revision stays until its whole title is deleted, or a restore gives it a number. A sound fix would show the operator the lost tracks, and delete them by name.

## What can't be fixed
Each proof gives two pasts that leave the cluster with the same bytes, and call for different answers.

**A segment whose record and copies are all lost.** In one past it was saved, and in the other nobody asked for it. The second must be encoded, so the first is too. The recipe and the encoder's build make those the same bytes, unless an encoder is faulty. If they do differ, viewers have had both by the time that a backup shows it. To take the backup's hash would then break the promise a second time, and leave a record that no copy or encode can meet. What wick can do is to use every trace before it serves: the backup, the disks, and now [the archive](bugs/recovery/a-recovery-served-before-it-searched-the-archive.md). It also searches the archive for [a title that is imported later](bugs/storage/a-title-that-returned-missed-its-archive.md).

**Two revisions from 0.4 or older with one number.** Their URLs have only that number, so the old release has already served both films under them. One URL can't go on giving both. Another number would keep the backup's plan, but none of the URLs that were promised. Later releases name tracks by content, so they make no new such pair.

**A takedown that no ledger, disk or backup kept.** In one past the operator withdrew the title after the backup, and in the other not. A restore that kept every title down would be right in the first, and would undo every release in the second. So the cluster [stays closed and asks](doubts-of-a-recovery.md).

**A revision that only a ledger of version 6 had.** Its title's older revisions were deleted after the last backup. Disks of that version kept the tombstones, and no plans. In one past the lost revision was the first film without its subtitles, and in the other a new master, since the first had to go. So the backup's revisions must stay deleted. An import or a later backup brings the title back.
