# A backup's deletion reached other media

- **Found by:** a review of the design, by a model.
- **How it showed:** Every ledger and disk was lost, an import gave a deleted id to another film, and a late restore deleted that.
- **Cause:** A mark named only the id.
- **Fix:** From version 4 a mark has the revision's length. A title of another length is only withdrawn. So is one whose mark has no length, outside a recovery, if the two ledgers share nothing.
- **Test:** `TestADeletionSparesOtherMediaThatWasGivenItsID`.
- **Cost:** Another film of the very same length is still deleted. If the backup has media under the reused id, its URLs have had two contents, which nothing that was left could have prevented: see `TestSegmentsUnderAReusedIDOutlastALateRestore`.

That test's bug stays open. The import can't know that the id was taken, and both contents have been served before the restore begins. Keeping either under the old URLs would contradict some cache. To keep the new segments under the next revision would mean renaming every copy and object, which was not tried: they are encoded again from the source that was just imported.

## Why no fix is possible
Take two clusters that began from one cluster file and nothing else. One is new, and the other has lost every folder and has a backup in a drawer. Until the restore they have had the same inputs, so they act alike: both give the id its first URLs, which programs for 0.3 build from the id alone. A segment that the second saves there is promised for ever, and so is the backup's under the same URL. One URL can't return both, so any restore breaks one of the two promises. To refuse the restore breaks the backup's. Of the three answers, the old bytes, the new bytes and 404, only the last is never the wrong film for some viewer.

Two ways round it were weighed on paper:

- A part of each URL that differs by history would prevent the clash. It changes the URLs of every new cluster, and of every title that is imported again after a loss, whose cached segments are right.
- To copy the new segments to the next revision would save their encodes, but not their URLs, so the test would still fail. The new revision has the same plan, and so gets the same bytes while its source lasts.

One was then tried in code: the restore kept the cluster's revision under its id, and left out the backup's records for it. That passes this test, and fails `TestAnIDThatHasHadTwoContentsGivesNeither`: URLs whose old bytes were promised for ever go on giving other bytes. It only moves the broken promise, and was undone.
