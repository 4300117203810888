# A backup's deletion reached other media

- **Found by:** a review of the design, by a model.
- **How it showed:** Every ledger and disk was lost, an import gave a deleted id to another film, and a late restore deleted that.
- **Cause:** A mark named only the id.
- **Fix:** From version 4 a mark has the revision's length. A title of another length is only withdrawn. So is one whose mark has no length, outside a recovery, if the two ledgers share nothing.
- **Test:** `TestADeletionSparesOtherMediaThatWasGivenItsID`.
- **Cost:** Another film of the very same length is still deleted. If the backup has media under the reused id, its URLs have had two contents, which nothing that was left could have prevented: see `TestSegmentsUnderAReusedIDOutlastALateRestore`.

That test's bug stays open. The import can't know that the id was taken, and both contents have been served before the restore begins. Keeping either under the old URLs would contradict some cache. To keep the new segments under the next revision would mean renaming every copy and object, which was not tried: they are encoded again from the source that was just imported.
