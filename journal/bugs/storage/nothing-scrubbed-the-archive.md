# Nothing looked after the only copy in the bucket

**Found by** a review of the design, by a model.

**How it showed.** A lost object was noticed only by a viewer, when the source might be gone. A cluster that had restored another's backup lost every object that the other deleted.

**Cause.** Once the disks had given up a segment, nothing asked for it again.

**Fix.** The keeper goes through the evicted records, and sees to it that each has a sound object in one of the cluster's own folders. It copies one that only a borrowed folder has, and has one encoded again that none has. It writes down its place, since a pass can take months.

**Test.** `TestArchive`, in "a lost object is made again unasked", "a failing bucket has lost nothing" and "a clone copies what it borrowed".

**Cost.** By default 8 requests and 128 KiB a second. A clone stores the whole archive again. To read everything at the disks' rate would move 10 TB a month, so a large archive is only sampled for rot that keeps the size.

**Still open.** The first cluster can delete a title before the clone has copied it: `TestACloneKeepsWhatItsFirstClusterDeletesAtOnce`. It does not know of the clone, and its deletion must erase, so no order of steps in the clone prevents that. An object that is lost after its source is gone is only reported.

No fix is possible while a deletion erases. The clone's only copy is an object that the first cluster owns, and copying takes time. A deletion within that time must either erase the object, and the clone loses it, or leave it, and `--wait` ends with a deleted film in the bucket or never ends. The rest only moves the loss:

- A mark by which the clone holds the objects takes the second way, and a forgotten trial would keep deleted films for ever.
- A restore that copies before it records loses the same objects, before it ends instead of after. It would also take weeks for a large archive, and a clone without `--archive` has no place for them.
