# Eviction stopped behind a slow repair, a flapping node or a lost segment

**Found by** an independent test of storage, by a model.

**How it showed.** Disks filled, and viewers got 503 with a sound bucket.

**Cause.** Eviction and the sweep came at the end of a survey. That goes at the pace of its transfers, begins again when a node comes or goes, and waited for its encodes without limit, as did the mending of rot that was found meanwhile.

**Fix.** A crowded node makes room by a walk of its own. A round that has only encodes left ends when a survey is called for or due, and their jobs go on.

**Test.** `TestArchive`, in "a slow repair holds up no eviction", and `TestRotIsMendedWhileEncodesWait`.

**Cost.** A crowded node walks its disk twice as often.
