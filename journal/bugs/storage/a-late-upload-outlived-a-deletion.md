# An upload that timed out left a deleted title in the bucket

**Found by** an independent test of storage, by a model.

**How it showed.** The bucket stored 43 objects 20 s after their uploads began, when `delete --wait` had succeeded.

**Cause.** An upload that timed out counted as over.

**Fix.** A node does not say that it is clear of a title until a minute after its last upload that got no answer. The keeper's last listing follows that.

**Test.** `TestArchive`, in "an unanswered upload may yet land".

**Cost.** Such a deletion takes a minute more.

## A bucket that takes longer still
**Found by** a review of the journal, by a model. Such an object stayed for good, since nothing listed a deleted title again.

**Fix.** The keeper lists the titles in each of the cluster's folders every minute, and erases the deleted ones. It first commits a setting, since a deleted track can be added again, and a stale ledger would not know.

**Test.** `TestArchive`, in "a late upload is erased".

**Cost.** Once a title has been deleted, one request a minute for each 1,000 archived titles, within 1% of the keeper's time.

**Later.** `--wait` had returned by then. A lost request and a delayed one look the same for any length of time, so no finite wait is right. The bucket is now [told to refuse it](../../fencing-uploads.md).
