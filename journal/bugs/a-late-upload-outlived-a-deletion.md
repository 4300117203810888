# An upload that timed out left a deleted title in the bucket

**Found by** an independent test of storage, by a model.

**How it showed.** The bucket stored 43 objects 20 s after their uploads began, when `delete --wait` had succeeded.

**Cause.** An upload that timed out counted as over.

**Fix.** A node does not say that it is clear of a title until a minute after its last upload that got no answer. The keeper's last listing follows that.

**Test.** `TestArchive`, in "an unanswered upload may yet land".

**Cost.** Such a deletion takes a minute more.

A bucket that takes longer still, or a node that restarts within the minute, can leave an object.
