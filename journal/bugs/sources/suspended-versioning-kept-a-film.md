# A deletion succeeded, and a bucket with suspended versioning kept the film

**Found by** a review of the code, by a model, and then a run on real processes.

**How it showed.** The keys could not list versions. A probe's version was `null`, and `delete --wait` succeeded. On a bucket that gives version ids and keeps none, it never succeeded.

**Cause.** `null` was taken to mean that the bucket never kept versions, and any other id that it does.

**Fix.** Any version means that there may be old ones, unless the bucket answers that it has no call to list them.

**Test.** `TestArchive`, in "suspended versioning may keep a film" and "a version's id need not mean versions".

**Cost.** None measured.

The second kind of bucket was only a mock.
