# A backup gave an undeleted title the name of the deleted one

- **Found by:** an independent test of recoveries with random steps, by a model.
- **How it showed:** A title was deleted, and a backup from before that was restored after a recovery. Another film was imported under its id, with no name or popularity. After the next recovery, a fresh backup gave it the deleted film's.
- **Cause:** The first restore kept the backup's name for the deleted title, with its stamp. That holds until the name is decided again, and an undeletion that gave none did not count as that.
- **Fix:** From cluster version 9, an undeletion decides a name or a popularity that a merge has left. Earlier entries replay as they ran.
- **Test:** `TestABackupGivesAnUndeletedTitleNotTheNameOfTheDeletedOne`.
- **Later:** That missed a backup which was restored only after the undeletion. From cluster version 10, every undeletion decides both values: `TestALateRestoreGivesAnUndeletedTitleNotTheNameOfTheDeletedOne`. The random histories now name their titles too.
- **Earlier undeletions:** A title that an earlier version undeleted kept the old name in backups. It is known by a standing name that is not the one which it has, and is mended as it is read: `TestATitleThatVersion8UndeletedHasItsOwnNameInBackups`. One that no merge had touched left no trace of when it was undeleted, so a late restore can still name it.
