# A recovery erased the current revision from the archive

- **Found by:** an independent check of recoveries, by a model.
- **How it showed:** After `--old-revisions` or an undeletion, the objects of the title's current revision were gone before the restore began.
- **Cause:** The disks gave an empty ledger the mark of revision 1. That looked like a title deleted whole, whose unknown later revisions are erased with it.
- **Fix:** Later revisions are erased only after an operator's own deletion of the whole title, if no disk knows of one, and never while a backup is awaited.
- **Test:** `TestArchive/marks_erase_no_later_revision`.
- **Cost:** A revision that only a lost ledger and the bucket knew stays in the bucket until the title is deleted again.
