# A rollback to version 6 undid promotions

- **Found by:** an independent test of recoveries, by a model.
- **How it showed:** After a rollback and a restore, one title played its replaced master and another gave 404.
- **Cause:** The disks had promotions only in a field that the old program passes over.
- **Fix:** They have them in the old form too.
- **Test:** `TestAPromotionOutlastsARollbackToVersion6`.
- **Cost:** A few bytes on disk for each title that was ever staged.
