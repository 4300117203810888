# Over a slow link, all uploads timed out together

**Found by** an independent test of storage, by a model.

**How it showed.** At 20 Mbit/s, 293 MiB crossed the link in 120 s and 4 MiB were evicted.

**Cause.** Up to 64 transfers shared the link, each with a timeout of its own.

**Fix.** A transfer that uses a third of its time halves how many run at once, and a quick one adds one.

**Test.** `TestArchive`, in "a slow link sets the pace".

**Cost.** None measured.

Beginning with one at a time lost: a bucket that refuses everything then took a sweep minutes to give up on. Status does not yet say that eviction is too slow, beyond how long the room will last.
